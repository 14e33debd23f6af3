// A bare UDP echo server, and an open-loop client for it and for opentracker (BEP 15), on loopback.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum {
  BATCH_SIZE = 64,
  MAX_BYTES = 1400,
  ECHO_REQUEST_BYTES = 210, // A typical heartbeat.
  ECHO_REPLY_BYTES = 140,
  ANNOUNCE_BYTES = 98,
  TITLE_COUNT = 40000,
};

static uint8_t buffers[BATCH_SIZE][MAX_BYTES];
static struct sockaddr_in addresses[BATCH_SIZE];
static struct iovec vectors[BATCH_SIZE];
static struct mmsghdr messages[BATCH_SIZE];

static void check_result(long result, const char *call) {
  if (result < 0) {
    perror(call);
    exit(1);
  }
}

static int open_socket(int port, int is_server) {
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  int buffer_bytes = 16 << 20;
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  check_result((is_server ? bind : connect)(descriptor, (void *)&address, sizeof address), "socket");
  return descriptor;
}

static int receive_batch(int descriptor, int flags) {
  for (int i = 0; i < BATCH_SIZE; i++) {
    vectors[i] = (struct iovec){buffers[i], MAX_BYTES};
    messages[i].msg_hdr = (struct msghdr){&addresses[i], sizeof addresses[i], &vectors[i], 1, 0, 0, 0};
  }
  return recvmmsg(descriptor, messages, BATCH_SIZE, flags, NULL);
}

// With a pause, the server drains its socket and then sleeps, as a tracker's serving thread does.
static void serve_echo(int port, int pause_ms) {
  int descriptor = open_socket(port, 1);
  for (;;) {
    int count = receive_batch(descriptor, MSG_WAITFORONE);
    check_result(count, "recvmmsg");
    for (int i = 0; i < count; i++) {
      vectors[i].iov_len = ECHO_REPLY_BYTES;
    }
    check_result(sendmmsg(descriptor, messages, count, 0), "sendmmsg");
    if (count < BATCH_SIZE && pause_ms > 0) {
      usleep(1000 * pause_ms);
    }
  }
}

static void put_integer(uint8_t *buffer, uint32_t value) {
  value = htonl(value);
  memcpy(buffer, &value, sizeof value);
}

// The info hash is the title's rank, drawn log-uniformly (close to Zipf 1.0); the port is the peer.
static void write_announce(uint8_t *request, const uint8_t *connection_id) {
  memcpy(request, connection_id, 8);
  put_integer(request + 8, 1);
  put_integer(request + 16, (uint32_t)pow(TITLE_COUNT, drand48()) * 2654435761u);
  put_integer(request + 68, 1);  // Bytes left, so that the peer is no seed.
  put_integer(request + 92, 50); // Peers wanted.
  uint16_t port = lrand48();
  memcpy(request + 96, &port, sizeof port);
}

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

// Prints the number of valid replies.
static void send_load(int is_opentracker, int port, double rate, double duration_seconds) {
  int descriptor = open_socket(port, 0);
  uint8_t connect_message[16] = {0, 0, 0x04, 0x17, 0x27, 0x10, 0x19, 0x80};
  if (is_opentracker) {
    check_result(send(descriptor, connect_message, 16, 0), "send");
    check_result(recv(descriptor, connect_message, 16, 0), "recv");
  }
  uint8_t request[ECHO_REQUEST_BYTES] = {0};
  long sent_count = 0;
  long reply_count = 0;
  for (double start = read_seconds(), elapsed = 0; elapsed < duration_seconds;) {
    for (; sent_count < rate * elapsed; sent_count++) {
      if (is_opentracker) {
        write_announce(request, connect_message + 8);
      }
      check_result(send(descriptor, request, is_opentracker ? ANNOUNCE_BYTES : sizeof request, 0), "send");
    }
    for (int count; (count = receive_batch(descriptor, MSG_DONTWAIT)) > 0;) {
      for (int i = 0; i < count; i++) {
        reply_count += !is_opentracker || (buffers[i][3] == 1 && messages[i].msg_len >= 20);
      }
    }
    usleep(1000);
    elapsed = read_seconds() - start;
  }
  printf("%ld\n", reply_count);
}

int main(int argument_count, char **arguments) {
  if (argument_count == 2 && !strcmp(arguments[1], "list-hashes")) {
    for (uint32_t rank = 1; rank <= TITLE_COUNT; rank++) {
      printf("%08x%032x\n", rank * 2654435761u, 0);
    }
  } else if (argument_count == 4 && !strcmp(arguments[1], "serve-echo")) {
    serve_echo(atoi(arguments[2]), atoi(arguments[3]));
  } else if (argument_count == 6 && !strcmp(arguments[1], "send-load")) {
    send_load(!strcmp(arguments[2], "opentracker"), atoi(arguments[3]), atof(arguments[4]), atof(arguments[5]));
  } else {
    fputs("usage: list-hashes | serve-echo PORT PAUSE_MS | send-load echo|opentracker PORT RATE SECONDS\n", stderr);
    return 2;
  }
}
