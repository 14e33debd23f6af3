<?xml version="1.0" encoding="UTF-8"?>
<!--
  The plaintext of datagrams; docs/protocol.md specifies the meaning of each field. An optional part
  is a group of 0 or 1 entries. To stay compatible, only append fields to a block and groups to a
  message, and give them the schema's version as sinceVersion. Readers accept a higher version than
  their own, and take a field as absent if the block ends before it.

  Version 0: the layout of release dc6fd203.
  Version 1: the exchange has capabilities, and a tracker uses an addition only with a client that
  has declared it there.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="com.sowatch.protocol.sbe"
                   id="1" version="1" byteOrder="bigEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint8"/>
      <type name="numInGroup" primitiveType="uint8"/>
    </composite>
    <composite name="holdingsEncoding">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="textEncoding">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="Stamp">
      <type name="term" primitiveType="int64"/>
      <type name="timeMs" primitiveType="int64"/>
      <type name="cookie" primitiveType="int64"/>
    </composite>
    <composite name="Endpoint">
      <type name="addressHigh" primitiveType="int64"/>
      <type name="addressLow" primitiveType="int64"/>
      <type name="port" primitiveType="uint16"/>
    </composite>
    <composite name="Ticket">
      <type name="leaseId" primitiveType="int64"/>
      <type name="subject" primitiveType="int64"/>
      <type name="titleId" primitiveType="int32"/>
      <type name="sourceIncarnation" primitiveType="int64"/>
      <type name="expiryMs" primitiveType="int64"/>
      <type name="macHigh" primitiveType="int64"/>
      <type name="macLow" primitiveType="int64"/>
    </composite>
    <!-- All zeros if absent. -->
    <composite name="LocalEndpoint">
      <type name="address" primitiveType="int32"/>
      <type name="port" primitiveType="uint16"/>
    </composite>
    <!-- All zeros if absent. -->
    <composite name="Fingerprint">
      <type name="word0" primitiveType="int64"/>
      <type name="word1" primitiveType="int64"/>
      <type name="word2" primitiveType="int64"/>
      <type name="word3" primitiveType="int64"/>
    </composite>
    <enum name="ReachabilityCode" encodingType="uint8">
      <validValue name="UNKNOWN">0</validValue>
      <validValue name="OPEN">1</validValue>
      <validValue name="INDEPENDENT_MAPPING">2</validValue>
      <validValue name="DEPENDENT_MAPPING">3</validValue>
      <validValue name="UDP_BLOCKED">4</validValue>
      <validValue name="WEBRTC" sinceVersion="1">5</validValue>
      <validValue name="SERVERS_ONLY" sinceVersion="1">6</validValue>
    </enum>
    <enum name="PathCode" encodingType="uint8">
      <validValue name="TCP">0</validValue>
      <validValue name="DIRECT">1</validValue>
      <validValue name="RENDEZVOUS">2</validValue>
    </enum>
    <enum name="BooleanCode" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <enum name="PurposeCode" encodingType="uint8">
      <validValue name="JOIN">0</validValue>
      <validValue name="AUDIT">1</validValue>
      <validValue name="REFRESH">2</validValue>
      <validValue name="REPAIR">3</validValue>
      <validValue name="HEARTBEAT">4</validValue>
    </enum>
    <enum name="FailureCode" encodingType="uint8">
      <validValue name="UNREACHABLE">0</validValue>
      <validValue name="SLOW">1</validValue>
      <validValue name="REFUSED">2</validValue>
      <validValue name="CORRUPT">3</validValue>
      <validValue name="SUSPECTED">4</validValue>
      <validValue name="NO_PATH">5</validValue>
    </enum>
    <enum name="RefusalCode" encodingType="uint8">
      <validValue name="NOT_LEADER">0</validValue>
      <validValue name="WRONG_SHARD">1</validValue>
      <validValue name="ECHO_REQUIRED">2</validValue>
      <validValue name="OVERLOADED">3</validValue>
      <validValue name="RATE_LIMITED">4</validValue>
      <validValue name="MAP_BEHIND">5</validValue>
      <validValue name="DEFERRED">6</validValue>
      <validValue name="NO_SOURCE">7</validValue>
      <validValue name="TITLE_WITHDRAWN">8</validValue>
      <validValue name="INVALID">9</validValue>
      <validValue name="NOT_GRANTED">10</validValue>
      <validValue name="NO_QUORUM">11</validValue>
      <validValue name="USE_ORIGIN" sinceVersion="1">12</validValue>
    </enum>
  </types>

  <sbe:message name="Exchange" id="1">
    <field id="1" name="shardId" type="uint16"/>
    <field id="2" name="incarnation" type="int64"/>
    <field id="3" name="sequence" type="int64"/>
    <field id="4" name="purpose" type="PurposeCode"/>
    <field id="5" name="echo" type="Stamp"/>
    <field id="6" name="routingVersion" type="int64"/>
    <field id="7" name="auditFirstScope" type="int32"/>
    <field id="8" name="pieceCount" type="uint16"/>
    <field id="9" name="latePieceCount" type="uint16"/>
    <field id="10" name="directKibibytes" type="int32"/>
    <field id="11" name="isRetry" type="BooleanCode"/>
    <!-- The bits of com.sowatch.protocol.Capabilities. -->
    <field id="12" name="capabilities" type="int32" sinceVersion="1"/>
    <group id="20" name="offer">
      <field id="21" name="port" type="uint16"/>
      <field id="22" name="budget" type="uint16"/>
      <field id="23" name="leaseLimit" type="uint16"/>
      <field id="24" name="loadPercent" type="uint8"/>
      <field id="25" name="clockMs" type="int64"/>
      <field id="26" name="baseSequence" type="int64"/>
      <field id="27" name="sequence" type="int64"/>
      <field id="28" name="isComplete" type="BooleanCode"/>
      <field id="35" name="budgetCells" type="int64"/>
      <field id="36" name="leaseLimitCells" type="int64"/>
      <field id="37" name="slotKilobitsPerSecond" type="int32"/>
      <data id="29" name="holdings" type="holdingsEncoding"/>
    </group>
    <group id="40" name="demand">
      <field id="41" name="titleId" type="int32"/>
      <field id="42" name="firstPiece" type="int32"/>
      <field id="43" name="pieceCount" type="int32"/>
      <field id="44" name="slotCount" type="uint8"/>
      <field id="45" name="minMapVersion" type="int64"/>
      <field id="46" name="isUrgent" type="BooleanCode"/>
      <field id="47" name="isFallback" type="BooleanCode"/>
      <group id="52" name="cadence">
        <field id="53" name="pieceBytes" type="int32"/>
        <field id="54" name="intervalMs" type="int32"/>
        <field id="55" name="startMs" type="int32"/>
        <field id="56" name="downlinkMs" type="uint16"/>
        <field id="57" name="setupMs" type="uint16"/>
        <field id="58" name="guardMs" type="uint16"/>
        <field id="59" name="maxLeadSeconds" type="uint16"/>
      </group>
    </group>
    <group id="60" name="leases">
      <field id="61" name="leaseId" type="int64"/>
      <field id="62" name="deliveredKibibytes" type="int32"/>
    </group>
    <group id="70" name="failures">
      <field id="71" name="sourceId" type="int64"/>
      <field id="72" name="kind" type="FailureCode"/>
    </group>
    <group id="80" name="accessPass">
      <field id="81" name="keyId" type="uint16"/>
      <field id="82" name="viewerId" type="int64"/>
      <field id="83" name="titleId" type="int32"/>
      <field id="84" name="expiryEpochSecond" type="uint32"/>
      <field id="85" name="macHigh" type="int64"/>
      <field id="86" name="macLow" type="int64"/>
    </group>
    <!-- The remaining groups may be omitted from the end. This one is part of a server's offer. -->
    <group id="90" name="alternateEndpoint">
      <field id="91" name="endpoint" type="Endpoint"/>
    </group>
    <group id="100" name="connectivity">
      <field id="101" name="reachability" type="ReachabilityCode"/>
      <field id="102" name="mappingCookie" type="int64"/>
      <field id="103" name="isRendezvousRequested" type="BooleanCode"/>
      <field id="104" name="localEndpoint" type="LocalEndpoint"/>
      <field id="105" name="keyFingerprint" type="Fingerprint"/>
      <field id="106" name="relaySlotCount" type="uint8" sinceVersion="1"/>
    </group>
    <group id="110" name="cacheRole">
      <field id="111" name="wakeShardId" type="uint16"/>
      <field id="112" name="isCopier" type="BooleanCode"/>
    </group>
    <group id="120" name="viewingReports">
      <field id="121" name="firstSequence" type="int64"/>
      <field id="122" name="titleId" type="int32"/>
      <field id="123" name="peerKibibytes" type="int32"/>
      <field id="124" name="serverKibibytes" type="int32"/>
      <field id="125" name="originKibibytes" type="int32"/>
      <field id="126" name="viewingMs" type="int32"/>
      <field id="127" name="startupCount" type="uint8"/>
      <field id="128" name="startupMs" type="int32"/>
      <field id="129" name="stallCount" type="uint8"/>
      <field id="130" name="stallMs" type="int32"/>
      <field id="131" name="isMoved" type="BooleanCode" sinceVersion="1"/>
      <field id="132" name="number" type="uint16" sinceVersion="1"/>
      <field id="133" name="ageSeconds" type="uint16" sinceVersion="1"/>
    </group>
  </sbe:message>

  <sbe:message name="Reply" id="2">
    <field id="1" name="shardId" type="uint16"/>
    <field id="2" name="incarnation" type="int64"/>
    <field id="3" name="sequence" type="int64"/>
    <field id="4" name="paceMs" type="uint16"/>
    <!-- Omitted from the block if false. -->
    <field id="5" name="isCatalogueStale" type="BooleanCode"/>
    <group id="10" name="acknowledgement">
      <field id="11" name="stamp" type="Stamp"/>
      <field id="12" name="isEchoFresh" type="BooleanCode"/>
      <field id="13" name="intervalMs" type="uint16"/>
      <field id="14" name="holdingsSequence" type="int64"/>
      <field id="15" name="leaseCount" type="uint16"/>
      <field id="16" name="demandWeight" type="uint16"/>
      <field id="17" name="idleCells" type="int64"/>
      <field id="18" name="returnDelayMs" type="uint16"/>
      <group id="20" name="extensions">
        <field id="21" name="leaseId" type="int64"/>
        <field id="22" name="endPiece" type="int32"/>
      </group>
      <group id="25" name="mapping">
        <field id="26" name="endpoint" type="Endpoint"/>
        <field id="27" name="cookie" type="int64"/>
      </group>
      <data id="29" name="storedHoldings" type="holdingsEncoding"/>
    </group>
    <group id="30" name="sourceList">
      <field id="31" name="mapVersion" type="int64"/>
      <field id="32" name="titleId" type="int32"/>
      <field id="33" name="firstPiece" type="int32"/>
      <group id="40" name="assignments">
        <field id="41" name="sourceId" type="int64"/>
        <field id="42" name="isServer" type="BooleanCode"/>
        <field id="43" name="endpoint" type="Endpoint"/>
        <field id="44" name="endPiece" type="int32"/>
        <field id="45" name="ticket" type="Ticket"/>
        <field id="46" name="pathKind" type="PathCode"/>
        <field id="47" name="localEndpoint" type="LocalEndpoint"/>
        <field id="48" name="keyFingerprint" type="Fingerprint"/>
        <field id="78" name="firstCell" type="uint8"/>
        <field id="79" name="cellCount" type="uint8"/>
        <field id="80" name="transferMs" type="uint16"/>
        <field id="81" name="leadSeconds" type="uint16"/>
        <field id="82" name="skippedPieceCount" type="uint16"/>
      </group>
    </group>
    <group id="50" name="refusal">
      <field id="51" name="reason" type="RefusalCode"/>
      <field id="52" name="retryAfterMs" type="uint16"/>
      <field id="53" name="stamp" type="Stamp"/>
    </group>
    <group id="60" name="route">
      <field id="61" name="shardId" type="uint16"/>
      <field id="62" name="routingVersion" type="int64"/>
      <field id="63" name="shardCount" type="uint16"/>
      <group id="70" name="replicas">
        <field id="71" name="endpoint" type="Endpoint"/>
      </group>
    </group>
    <!-- Omitted, with its header, if absent. -->
    <group id="80" name="cacheAdvice">
      <field id="81" name="wakeShardId" type="uint16"/>
      <!-- If true, the only value is a copy order. -->
      <field id="82" name="isCopyOrder" type="BooleanCode"/>
      <!-- 65535 if no title moves. -->
      <field id="83" name="newShardId" type="uint16" sinceVersion="1"/>
      <field id="84" name="movedTitleId" type="int32" sinceVersion="1"/>
      <group id="90" name="retentionValues">
        <field id="91" name="titleId" type="int32"/>
        <field id="92" name="startPiece" type="int32"/>
        <field id="93" name="endPiece" type="int32"/>
        <field id="94" name="value" type="uint8"/>
      </group>
    </group>
    <!-- Omitted, with its header, if empty. -->
    <group id="120" name="relays" sinceVersion="1">
      <field id="121" name="assignmentIndex" type="uint8" sinceVersion="1"/>
      <field id="122" name="relayId" type="int64" sinceVersion="1"/>
      <field id="123" name="ticket" type="Ticket" sinceVersion="1"/>
      <field id="124" name="firstCell" type="uint8" sinceVersion="1"/>
      <field id="125" name="cellCount" type="uint8" sinceVersion="1"/>
    </group>
  </sbe:message>

  <sbe:message name="ExpiryNotice" id="3"/>

  <sbe:message name="Probe" id="4">
    <field id="1" name="probeId" type="int64"/>
    <field id="2" name="isFilterTest" type="BooleanCode"/>
  </sbe:message>

  <sbe:message name="Reflection" id="5">
    <field id="1" name="probeId" type="int64"/>
    <field id="2" name="observed" type="Endpoint"/>
    <field id="3" name="isUnsolicited" type="BooleanCode"/>
    <field id="4" name="alternatePort" type="uint16"/>
  </sbe:message>

  <sbe:message name="RendezvousNotice" id="6">
    <field id="1" name="sourceIncarnation" type="int64"/>
    <field id="2" name="leaseId" type="int64"/>
    <field id="3" name="viewerId" type="int64"/>
    <field id="4" name="issuedMs" type="int64"/>
    <field id="5" name="viewerEndpoint" type="Endpoint"/>
  </sbe:message>

  <sbe:message name="RelayNotice" id="10" sinceVersion="1">
    <field id="1" name="sourceIncarnation" type="int64"/>
    <field id="2" name="leaseId" type="int64"/>
    <field id="3" name="viewerId" type="int64"/>
    <field id="4" name="issuedMs" type="int64"/>
    <field id="5" name="relayEndpoint" type="Endpoint"/>
    <field id="6" name="ticket" type="Ticket"/>
    <field id="7" name="firstCell" type="uint8"/>
    <field id="8" name="cellCount" type="uint8"/>
  </sbe:message>

  <sbe:message name="TitleStateQuery" id="7">
    <field id="1" name="queryId" type="int32"/>
    <field id="2" name="afterRevision" type="int64"/>
    <field id="3" name="afterTitleId" type="int32"/>
  </sbe:message>

  <sbe:message name="TitleStatePage" id="8">
    <field id="1" name="queryId" type="int32"/>
    <field id="2" name="endRevision" type="int64"/>
    <field id="3" name="endTitleId" type="int32"/>
    <field id="4" name="isLast" type="BooleanCode"/>
    <field id="5" name="isStale" type="BooleanCode"/>
    <group id="6" name="states">
      <field id="7" name="titleId" type="int32"/>
      <field id="8" name="recordVersion" type="int64"/>
      <field id="9" name="isAvailable" type="BooleanCode"/>
    </group>
  </sbe:message>

  <sbe:message name="Hint" id="9" sinceVersion="1">
    <field id="1" name="shardId" type="uint16"/>
    <field id="2" name="incarnation" type="int64"/>
    <field id="3" name="sequence" type="int64"/>
  </sbe:message>

  <sbe:message name="Signal" id="11" sinceVersion="1">
    <field id="1" name="leaseId" type="int64"/>
    <field id="2" name="viewerId" type="int64"/>
    <field id="3" name="endpoint" type="Endpoint"/>
    <!-- The port is 0 if absent. -->
    <field id="4" name="localCandidate" type="Endpoint"/>
    <field id="5" name="fingerprint" type="Fingerprint"/>
    <data id="6" name="usernameFragment" type="textEncoding"/>
    <data id="7" name="password" type="textEncoding"/>
  </sbe:message>
</sbe:messageSchema>
