package testapp;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResultCollection;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.MutableRecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Speaks enough of Kafka's protocol for the real client. Each topic has one partition. */
public final class MockBroker {
  /** Whether it knows no ids of topics, and its clients do without idempotence. */
  static final boolean IS_OLD = Boolean.getBoolean("oldBroker");

  private static final short LAST_FETCH_BY_NAME = 12;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Node self = new Node(1, "127.0.0.1", server.getLocalPort());
  private final Map<String, List<MutableRecordBatch>> topics = new HashMap<>();
  private final String clusterId;
  private final Set<String> failing = new HashSet<>();
  private final Set<String> narrow = new HashSet<>();
  private final Map<String, Long> told = new HashMap<>();
  private final Map<String, Integer> deletions = new HashMap<>();
  private long producers;

  public MockBroker(String clusterId) throws IOException {
    this.clusterId = clusterId;
    serveNext();
  }

  public String address() {
    return self.host() + ":" + self.port();
  }

  synchronized void delete(String topic) {
    topics.remove(topic);
    deletions.merge(topic, 1, Integer::sum);
  }

  /** The topic's next batch is stored, but its producer is told to try again. */
  synchronized void failNextAnswer(String topic) {
    failing.add(topic);
  }

  /**
   * The same, and the second attempt is answered as a duplicate: with the batch's one timestamp.
   */
  synchronized void repeatNextAnswer(String topic, long timestamp) {
    failNextAnswer(topic);
    told.put(topic, timestamp);
  }

  /** The topic's next batch is refused as too large. */
  synchronized void refuseNextBatch(String topic) {
    narrow.add(topic);
  }

  private void serveNext() {
    Thread thread = new Thread(this::serve);
    thread.setDaemon(true);
    thread.start();
  }

  private void serve() {
    try (Socket socket = server.accept()) {
      serveNext();
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        if (bytes.getShort(0) == ApiKeys.API_VERSIONS.id) {
          // A later client asks in a later version, but reads the same answer.
          bytes.putShort(
              2, (short) Math.min(bytes.getShort(2), ApiKeys.API_VERSIONS.latestVersion()));
        }
        RequestHeader header = RequestHeader.parse(bytes);
        short version = header.apiVersion();
        var request =
            header.apiKey() == ApiKeys.API_VERSIONS
                ? new ApiVersionsRequest.Builder().build(version)
                : AbstractRequest.parseRequest(header.apiKey(), version, bytes).request;
        var answer = answer(request);
        if (request.data() instanceof ProduceRequestData produced && produced.acks() == 0) {
          continue;
        }
        var back = header.toResponseHeader();
        bytes = RequestUtils.serialize(back.data(), back.headerVersion(), answer, version);
        out.writeInt(bytes.remaining());
        out.write(bytes.array(), 0, bytes.remaining());
      }
    } catch (IOException closed) {
      return;
    }
  }

  private synchronized ApiMessage answer(AbstractRequest request) {
    ApiMessage data = request.data();
    return switch (request.apiKey()) {
      case API_VERSIONS -> versions();
      case METADATA -> metadata((MetadataRequestData) data);
      case PRODUCE -> produce((ProduceRequestData) data);
      case FETCH -> fetch((FetchRequestData) data);
      case INIT_PRODUCER_ID -> new InitProducerIdResponseData().setProducerId(++producers);
      case FIND_COORDINATOR -> {
        String key = ((FindCoordinatorRequestData) data).coordinatorKeys().get(0);
        yield FindCoordinatorResponse.prepareResponse(Errors.NONE, key, self).data();
      }
      case ADD_PARTITIONS_TO_TXN ->
          new AddPartitionsToTxnResponseData()
              .setResultsByTopicV3AndBelow(accepted((AddPartitionsToTxnRequest) request));
      default -> request.apiKey().messageType.newResponse();
    };
  }

  private static AddPartitionsToTxnTopicResultCollection accepted(
      AddPartitionsToTxnRequest request) {
    Map<TopicPartition, Errors> results = new HashMap<>();
    for (var partition :
        AddPartitionsToTxnRequest.getPartitions(request.data().v3AndBelowTopics())) {
      results.put(partition, Errors.NONE);
    }
    return AddPartitionsToTxnResponse.resultForTransaction("", results).topicResults();
  }

  private static ApiMessage versions() {
    var answer = new ApiVersionsResponseData();
    for (ApiKeys key : EnumSet.range(ApiKeys.PRODUCE, ApiKeys.END_TXN)) {
      short last = key == ApiKeys.FETCH ? LAST_FETCH_BY_NAME : key.latestVersion();
      answer
          .apiKeys()
          .add(new ApiVersionsResponseData.ApiVersion().setApiKey(key.id).setMaxVersion(last));
    }
    return answer;
  }

  private ApiMessage metadata(MetadataRequestData request) {
    var answer = new MetadataResponseData().setClusterId(clusterId);
    var broker = new MetadataResponseData.MetadataResponseBroker();
    answer.brokers().add(broker.setNodeId(self.id()).setHost(self.host()).setPort(self.port()));
    for (var asked : request.topics()) {
      var partition = new MetadataResponseData.MetadataResponsePartition().setLeaderId(self.id());
      var topic = new MetadataResponseData.MetadataResponseTopic().setName(asked.name());
      if (!IS_OLD) {
        topic.setTopicId(
            new Uuid(asked.name().hashCode(), deletions.getOrDefault(asked.name(), 0)));
      }
      answer.topics().add(topic.setPartitions(List.of(partition)));
    }
    return answer;
  }

  private ApiMessage produce(ProduceRequestData request) {
    var answer = new ProduceResponseData();
    for (var topic : request.topicData()) {
      var log = topics.computeIfAbsent(topic.name(), name -> new ArrayList<>());
      long next = log.isEmpty() ? 0 : log.get(log.size() - 1).nextOffset();
      var batch =
          ((MemoryRecords) topic.partitionData().get(0).records()).batches().iterator().next();
      batch.setLastOffset(next + batch.lastOffset());
      var stored = new ProduceResponseData.PartitionProduceResponse().setBaseOffset(next);
      if (narrow.remove(topic.name())) {
        stored.setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
      } else if (!log.isEmpty() && told.containsKey(topic.name())) {
        stored.setBaseOffset(0).setLogAppendTimeMs(told.get(topic.name()));
      } else {
        log.add(batch);
        stored.setErrorCode(
            (failing.remove(topic.name()) ? Errors.REQUEST_TIMED_OUT : Errors.NONE).code());
      }
      var result = new ProduceResponseData.TopicProduceResponse().setName(topic.name());
      answer.responses().add(result.setPartitionResponses(List.of(stored)));
    }
    return answer;
  }

  private ApiMessage fetch(FetchRequestData request) {
    var answer = new FetchResponseData();
    for (var topic : request.topics()) {
      ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
      for (var batch : topics.getOrDefault(topic.topic(), List.of())) {
        if (batch.lastOffset() >= topic.partitions().get(0).fetchOffset()) {
          batch.writeTo(bytes);
        }
      }
      var found =
          new FetchResponseData.PartitionData()
              .setRecords(MemoryRecords.readableRecords(bytes.flip()));
      var result = new FetchResponseData.FetchableTopicResponse().setTopic(topic.topic());
      answer.responses().add(result.setPartitions(List.of(found)));
    }
    return answer;
  }
}
