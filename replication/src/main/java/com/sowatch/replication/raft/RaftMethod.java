package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.sowatch.replication.ReplicationException;

/** A JRaft request type and its response type. No other class is ever deserialized. */
record RaftMethod<RequestT extends Message>(
    String name, Parser<RequestT> requestParser, Parser<? extends Message> responseParser) {
  static final RaftMethod<AppendEntriesRequest> APPEND_ENTRIES =
      new RaftMethod<>("append", AppendEntriesRequest.parser(), AppendEntriesResponse.parser());
  static final RaftMethod<RequestVoteRequest> REQUEST_VOTE =
      new RaftMethod<>("vote", RequestVoteRequest.parser(), RequestVoteResponse.parser());
  static final RaftMethod<TimeoutNowRequest> TIMEOUT_NOW =
      new RaftMethod<>("timeout-now", TimeoutNowRequest.parser(), TimeoutNowResponse.parser());
  static final RaftMethod<InstallSnapshotRequest> INSTALL_SNAPSHOT =
      new RaftMethod<>(
          "install-snapshot", InstallSnapshotRequest.parser(), InstallSnapshotResponse.parser());
  static final RaftMethod<GetFileRequest> GET_FILE =
      new RaftMethod<>("get-file", GetFileRequest.parser(), GetFileResponse.parser());

  RequestT parseRequest(byte[] bytes) {
    return parseMessage(requestParser, bytes);
  }

  Message parseResponse(byte[] bytes) {
    return parseMessage(responseParser, bytes);
  }

  private <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true); // Nothing else holds the array, so entry data needs no copy.
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new ReplicationException("malformed " + name + " message", e);
    }
  }
}
