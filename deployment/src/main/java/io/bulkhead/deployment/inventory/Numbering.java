package io.bulkhead.deployment.inventory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** The numbers of one kind of element, by ID. */
final class Numbering {
    private final Map<String, Integer> numbers = new HashMap<>();
    private int nextNumber;
    private int assignedLimit;

    /** {@code minNextNumber} is the inventory's result of {@link #getNextNumber}. */
    <T> Numbering(List<T> elements, Function<T, String> getId, ToIntFunction<T> getNumber, int minNextNumber) {
        nextNumber = minNextNumber;
        for (T element : elements) {
            numbers.put(getId.apply(element), getNumber.applyAsInt(element));
            nextNumber = Math.max(nextNumber, getNumber.applyAsInt(element) + 1);
        }
    }

    /** Returns the number of {@code id}, which is above all earlier numbers if it is new. */
    int assignNumber(String id) {
        int number = numbers.computeIfAbsent(id, unused -> nextNumber++);
        assignedLimit = Math.max(assignedLimit, number + 1);
        return number;
    }

    /** Returns the lowest number that was never issued, or 0 if that follows the highest assigned one. */
    int getNextNumber() {
        return nextNumber > assignedLimit ? nextNumber : 0;
    }
}
