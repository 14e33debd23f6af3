#!/bin/bash
J="java --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseSerialGC -Xmx64m -cp lib/*:."
ip netns add spa; ip netns add spb
if [ $1 = delay ]; then taskset -c 9 python3 delay.py & D=$!; sleep 1; n=12; else ip link add ta type veth peer name tb; n=200; fi
ip link set ta netns spa; ip link set tb netns spb; for x in a:1 b:2; do s=${x%:*}; ip -n sp$s addr add 10.9.0.${x#*:}/24 dev t$s; ip -n sp$s link set t$s up txqueuelen 5000; ip -n sp$s link set lo up; ip -n sp$s route add default dev t$s; done
set -f; for v in "Quic" "-Dgso=true Quic" "-Dgso=true -Dcc=BBR Quic" Rtc; do echo "== $1 $v"; rm -f sig; ip netns exec spa taskset -c 7 timeout 60 $J $v up < <(sleep 60) & U=$!; sleep 3; ip netns exec spb taskset -c 8 timeout 50 $J $v down $n; kill $U 2>/dev/null; wait $U; done
[ -n "$D" ] && kill $D; ip netns del spa; ip netns del spb
