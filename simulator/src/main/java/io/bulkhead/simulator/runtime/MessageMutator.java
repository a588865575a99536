package io.bulkhead.simulator.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Changes one field of any message, at any depth, so that new fields of the protocol are covered without new code. */
public final class MessageMutator {
    /** The ports, route labels, flow keys and versions of a simulated network are mostly below this. */
    private static final int SMALL_NUMBER_LIMIT = 64;

    private static final List<Long> EXTREME_NUMBERS =
            List.of(-1L, (long) Integer.MAX_VALUE, 1L << 31, 1L << 29, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE);

    private final Scheduler scheduler;

    public MessageMutator(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public Message mutateMessage(Message message) {
        List<FieldDescriptor> presentFields = List.copyOf(message.getAllFields().keySet());
        FieldDescriptor field = scheduler.drawElement(
                presentFields.isEmpty() || scheduler.drawChance(0.3)
                        ? message.getDescriptorForType().getFields()
                        : presentFields);
        Message.Builder builder = message.toBuilder();
        if (!field.isRepeated()) {
            return scheduler.drawChance(0.1)
                    ? builder.clearField(field).build()
                    : builder.setField(field, mutateValue(field, message.getField(field)))
                            .build();
        }
        List<Object> elements = new ArrayList<>((List<?>) message.getField(field));
        if (elements.isEmpty()) {
            elements.add(createDefaultElement(field));
        }
        int index = scheduler.getRandom().nextInt(elements.size());
        switch (scheduler.getRandom().nextInt(4)) {
            case 0 -> elements.remove(index);
            case 1 -> elements.add(mutateValue(field, elements.get(index)));
            default -> elements.set(index, mutateValue(field, elements.get(index)));
        }
        return builder.setField(field, elements).build();
    }

    private static Object createDefaultElement(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> DynamicMessage.getDefaultInstance(field.getMessageType());
            case INT -> Integer.valueOf(0);
            case LONG -> Long.valueOf(0);
            case ENUM -> field.getEnumType().getValues().get(0);
            case STRING -> "";
            case BYTE_STRING -> ByteString.EMPTY;
            default -> throw new IllegalArgumentException("no default element for field " + field.getFullName());
        };
    }

    private Object mutateValue(FieldDescriptor field, Object value) {
        return switch (field.getJavaType()) {
            case MESSAGE -> mutateMessage((Message) value);
            case INT -> Integer.valueOf((int) mutateNumber((Integer) value));
            case LONG -> Long.valueOf(mutateNumber((Long) value));
            case DOUBLE -> Double.valueOf((double) mutateNumber(0));
            case BOOLEAN -> Boolean.valueOf(!(Boolean) value);
            case ENUM -> scheduler.drawElement(field.getEnumType().getValues());
            case STRING -> "forged";
            case BYTE_STRING -> mutateBytes((ByteString) value);
            default -> throw new IllegalArgumentException("no mutation for field " + field.getFullName());
        };
    }

    private ByteString mutateBytes(ByteString value) {
        byte[] bytes = Arrays.copyOf(value.toByteArray(), Math.max(value.size(), 1));
        bytes[scheduler.getRandom().nextInt(bytes.length)] ^=
                (byte) scheduler.getRandom().nextInt(1, 256);
        return ByteString.copyFrom(bytes);
    }

    private long mutateNumber(long value) {
        return switch (scheduler.getRandom().nextInt(5)) {
            case 0 -> scheduler.drawElement(EXTREME_NUMBERS);
            case 1 -> value + (scheduler.drawChance(0.5) ? 1 : -1);
            default -> scheduler.getRandom().nextInt(SMALL_NUMBER_LIMIT);
        };
    }
}
