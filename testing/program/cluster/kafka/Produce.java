// Sends each argument after the brokers and the topic as the key of a record, with the Java client's default settings.

import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

public class Produce {
    public static void main(String[] arguments) {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int at = 2; at < arguments.length; at++) {
                producer.send(new ProducerRecord<>(arguments[1], arguments[at], "{}"));
            }
        }
    }
}
