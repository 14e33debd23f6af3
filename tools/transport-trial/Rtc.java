import dev.onvoid.webrtc.*;
import dev.onvoid.webrtc.media.audio.*;
import java.io.*;
import java.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.*;

public class Rtc {
  static PeerConnectionFactory f;
  static int sdpBytes;

  static class P {
    RTCPeerConnection c;
    RTCDataChannel d;
    CompletableFuture<Void> gathered = new CompletableFuture<>(), open = new CompletableFuture<>();
    volatile CompletableFuture<Long> done;
    volatile int need;
    long first;

    P(boolean up) {
      c =
          f.createPeerConnection(
              new RTCConfiguration(),
              new PeerConnectionObserver() {
                public void onIceCandidate(RTCIceCandidate x) {
                  gathered.complete(null);
                }
              });
      var init = new RTCDataChannelInit();
      init.negotiated = true;
      init.id = 0;
      d = c.createDataChannel("p", init);
      ByteBuffer chunk = ByteBuffer.allocateDirect(62500);
      d.registerObserver(
          new RTCDataChannelObserver() {
            public void onBufferedAmountChange(long x) {}

            public void onStateChange() {
              open.complete(null);
            }

            public void onMessage(RTCDataChannelBuffer b) {
              try {
                if (up) {
                  if (b.data.get(0) == 1) {
                    System.out.println("  uploader " + Common.usage());
                    d.send(new RTCDataChannelBuffer(ByteBuffer.allocateDirect(1), true));
                  } else
                    for (int i = 0; i < 32; i++)
                      d.send(new RTCDataChannelBuffer(chunk.duplicate(), true));
                } else {
                  if (first == 0) first = System.nanoTime();
                  need -= b.data.remaining();
                  if (need <= 0) done.complete(first);
                }
              } catch (Exception e) {
                e.printStackTrace();
              }
            }
          });
    }

    String local(boolean offer) throws Exception {
      var r = new CompletableFuture<RTCSessionDescription>();
      var o =
          new CreateSessionDescriptionObserver() {
            public void onSuccess(RTCSessionDescription s) {
              r.complete(s);
            }

            public void onFailure(String e) {
              r.completeExceptionally(new Exception(e));
            }
          };
      if (offer) c.createOffer(new RTCOfferOptions(), o);
      else c.createAnswer(new RTCAnswerOptions(), o);
      set(r.get(), true);
      gathered.get(5, TimeUnit.SECONDS);
      return c.getLocalDescription().sdp;
    }

    void set(RTCSessionDescription s, boolean local) throws Exception {
      var r = new CompletableFuture<Void>();
      var o =
          new SetSessionDescriptionObserver() {
            public void onSuccess() {
              r.complete(null);
            }

            public void onFailure(String e) {
              r.completeExceptionally(new Exception(e));
            }
          };
      if (local) c.setLocalDescription(s, o);
      else c.setRemoteDescription(s, o);
      r.get();
    }

    long fetch(int kind) throws Exception {
      first = 0;
      need = kind == 0 ? 2_000_000 : 1;
      done = new CompletableFuture<>();
      ByteBuffer b = ByteBuffer.allocateDirect(1);
      b.put(0, (byte) kind);
      d.send(new RTCDataChannelBuffer(b, true));
      return done.get(30, TimeUnit.SECONDS);
    }
  }

  public static void main(String[] a) throws Exception {
    f = new PeerConnectionFactory(new AudioDeviceModule(AudioLayer.kDummyAudio));
    var addr = UnixDomainSocketAddress.of("sig");
    List<P> all = new ArrayList<>();
    SocketChannel s =
        a[0].equals("up")
            ? ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(addr).accept()
            : SocketChannel.open(addr);
    var in = new DataInputStream(Channels.newInputStream(s));
    var out = new DataOutputStream(Channels.newOutputStream(s));
    if (a[0].equals("up"))
      try {
        while (true) {
          String o = in.readUTF();
          P p = new P(true);
          all.add(p);
          p.set(new RTCSessionDescription(RTCSdpType.OFFER, o), false);
          out.writeUTF(p.local(false));
        }
      } catch (IOException e) {
        Runtime.getRuntime().halt(0);
      }
    List<Long> first = new ArrayList<>(), whole = new ArrayList<>();
    P p = null;
    for (int i = 0; i < 21; i++) {
      long t = System.nanoTime();
      p = new P(false);
      all.add(p);
      String o = p.local(true);
      out.writeUTF(o);
      String r = in.readUTF();
      sdpBytes = o.length() + r.length();
      p.set(new RTCSessionDescription(RTCSdpType.ANSWER, r), false);
      p.open.get(10, TimeUnit.SECONDS);
      long x = p.fetch(0);
      first.add((x - t) / 1000000);
      whole.add((System.nanoTime() - t) / 1000000);
      if (i == 0 || i == 20) p.fetch(1);
    }
    System.out.println("cold first byte " + first.get(0) + ", sdp bytes " + sdpBytes);
    Collections.sort(first);
    Collections.sort(whole);
    System.out.println(
        "first byte p50 " + first.get(10) + " ms, piece p50 " + whole.get(10) + " ms");
    int n = Integer.parseInt(a[1]);
    for (int i = 0; i < n / 4; i++) p.fetch(0);
    p.fetch(1);
    long t = System.nanoTime();
    for (int i = 0; i < n; i++) p.fetch(0);
    System.out.println(
        n * 2 + " MB at " + Math.round(n * 16 / ((System.nanoTime() - t) / 1e9)) + " Mbit/s");
    p.fetch(1);
    Runtime.getRuntime().halt(0);
  }
}
