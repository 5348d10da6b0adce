package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.transaction.annotation.Transactional;

/** Makes one booking, and needs none of the starter's optional dependencies. */
@EnableAutoConfiguration
class MinimalApplication {
    private final XalogNodes nodes;

    MinimalApplication(XalogNodes nodes) {
        this.nodes = nodes;
    }

    public static void main(String[] arguments) {
        try (var context = SpringApplication.run(MinimalApplication.class, arguments)) {
            context.getBean(MinimalApplication.class).bookSlot("sailing".getBytes(UTF_8));
        }
    }

    @RetryTransaction
    @Transactional
    public void bookSlot(byte[] sailing) {
        nodes.getSession("inventory").increment(sailing, -1, 0);
        nodes.getSession("billing").increment(sailing, 100);
    }
}
