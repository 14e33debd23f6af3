import os,fcntl,struct,select,time,collections,sys
def tun(n):
    f=os.open('/dev/net/tun',os.O_RDWR|os.O_NONBLOCK); fcntl.ioctl(f,0x400454ca,struct.pack('16sH',n,0x1001)); return f
a,b=tun(b'ta'),tun(b'tb'); q=collections.deque(); end=time.time()+200
while time.time()<end:
    r,_,_=select.select([a,b],[],[],max(0,q[0][0]-time.time()) if q else 1)
    for f in r:
        try:
            while True: q.append((time.time()+.0125,a if f==b else b,os.read(f,2000)))
        except BlockingIOError: pass
    while q and q[0][0]<=time.time():
        _,f,p=q.popleft()
        try: os.write(f,p)
        except OSError: pass
