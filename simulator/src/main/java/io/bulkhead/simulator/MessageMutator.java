package io.bulkhead.simulator;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** Changes one field of any message, at any depth, so that new fields of the protocol are covered without new code. */
final class MessageMutator {
    /** The ports, route labels, flow keys and versions of a simulated network are mostly below this. */
    private static final int SMALL_NUMBER_LIMIT = 64;

    private static final List<Long> EXTREME_NUMBERS =
            List.of(-1L, (long) Integer.MAX_VALUE, 1L << 31, 1L << 29, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE);

    private final Scheduler scheduler;

    MessageMutator(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    Message mutateMessage(Message message) {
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
            default -> throw new IllegalArgumentException("no default element for field " + field.getFullName());
        };
    }

    private Object mutateValue(FieldDescriptor field, Object value) {
        return switch (field.getJavaType()) {
            case MESSAGE -> mutateMessage((Message) value);
            case INT -> Integer.valueOf((int) mutateNumber((Integer) value));
            case LONG -> Long.valueOf(mutateNumber((Long) value));
            case BOOLEAN -> Boolean.valueOf(!(Boolean) value);
            case ENUM -> scheduler.drawElement(field.getEnumType().getValues());
            case STRING -> "forged";
            default -> throw new IllegalArgumentException("no mutation for field " + field.getFullName());
        };
    }

    private long mutateNumber(long value) {
        return switch (scheduler.getRandom().nextInt(5)) {
            case 0 -> scheduler.drawElement(EXTREME_NUMBERS);
            case 1 -> value + (scheduler.drawChance(0.5) ? 1 : -1);
            default -> scheduler.getRandom().nextInt(SMALL_NUMBER_LIMIT);
        };
    }
}
