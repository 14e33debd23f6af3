# Replying from the address that was asked

**Problem.** A tracker on `0.0.0.0` with two addresses replied from the one that the kernel picked. A stateful firewall dropped every reply, and the viewer played by the direct path.

| Option | Result |
|---|---|
| `IP_PKTINFO` on each reply | The usual fix. Netty cannot send it, and its own `sendmmsg` would have to be replaced |
| Bind only `public_address` | Wrong behind NAT, and for servers that use an internal address |
| Learn addresses by `IP_RECVORIGDSTADDR` | Netty has it for IPv4 only |
| **A socket for each local address, beside the wildcard one** | Chosen. The kernel prefers the specific socket, and the reply leaves by it |

The options were compared by reading, not built. Addresses are scanned every second, since a floating address is the main reason to bind a wildcard.
Sharing a port needs `SO_REUSEADDR`, which on Linux would also let a second tracker start on it unnoticed. So the wildcard socket binds without it and sets it afterwards.
A datagram that still reaches the wildcard socket is answered, with a warning. A tracker on a specific address has one socket, as before.
