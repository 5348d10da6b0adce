package io.xalog.client.internal;

import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import io.grpc.Status;
import io.xalog.client.XalogException;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.commit.OneSyncCommit;
import io.xalog.client.internal.commit.OutcomeResolver;
import io.xalog.client.internal.commit.ParticipantState;
import io.xalog.client.internal.commit.ParticipantStates;
import io.xalog.client.internal.recovery.SiblingResolver;
import io.xalog.client.internal.transport.FailureDetector;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.XaErrors;
import io.xalog.v1.Feed;
import io.xalog.v1.Xalog;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.stream.Stream;

/**
 * Initializes the classes that the client may first need during a failure. If a full heap fails the initialization of
 * a class, every later use throws NoClassDefFoundError.
 */
public final class ClassInitializer {
    /** Only some versions of Netty have these. */
    private static final List<String> NETTY_CLASS_NAMES = List.of("buffer.AllocateBufferEvent",
            "buffer.ReallocateBufferEvent", "buffer.FreeBufferEvent", "buffer.AllocateChunkEvent",
            "buffer.FreeChunkEvent", "channel.socket.ChannelInputShutdownReadComplete",
            "channel.socket.ChannelOutputShutdownEvent");
    private static boolean isDone;

    private ClassInitializer() {
    }

    public static synchronized void initializeClasses() {
        if (isDone) {
            return;
        }
        for (FileDescriptor file : List.of(Xalog.getDescriptor(), Feed.getDescriptor())) {
            Stream.<GenericDescriptor>concat(file.getMessageTypes().stream(), file.getEnumTypes().stream())
                    .forEach(type -> initializeNest(Xalog.class.getPackageName() + "." + type.getName()));
        }
        NETTY_CLASS_NAMES.forEach(name -> initializeNest("io.grpc.netty.shaded.io.netty." + name));
        Stream.of(ParticipantState.class, FailureDetector.class, ParticipantStates.class, MarkedTransaction.class,
                StoreStub.class,
                        OneSyncCommit.class, OutcomeResolver.class, SiblingResolver.class, XaErrors.class,
                        XalogException.class, StoreConnection.class, Status.class)
                .forEach(type -> initializeNest(type.getName()));
        formatLogRecord();
        isDone = true;
    }

    /** A JVM's first warning initializes the classes for stack walks, message formats and time zones. */
    private static void formatLogRecord() {
        LogRecord record = new LogRecord(Level.WARNING, "{0}");
        record.setParameters(new Object[] {0});
        new SimpleFormatter().format(record);
    }

    /** The nest includes the enums, and the tables of switch statements. */
    private static void initializeNest(String className) {
        ClassLoader loader = ClassInitializer.class.getClassLoader();
        try {
            for (Class<?> member : Class.forName(className, false, loader).getNestMembers()) {
                Class.forName(member.getName(), true, loader);
            }
        } catch (ClassNotFoundException | NoClassDefFoundError expected) {
            // Netty's events need the module jdk.jfr, and it does not use them without that.
        }
    }
}
