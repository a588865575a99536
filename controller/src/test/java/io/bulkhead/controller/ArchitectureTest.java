package io.bulkhead.controller;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.GeneralCodingRules.NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS;
import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLiteOrBuilder;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.security.SecureRandom;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The simulator can replay a controller only if all its input comes through its handlers and its Environment. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.bulkhead.controller", "io.bulkhead.routing")
            .that(describe("are not generated", not(assignableTo(MessageLiteOrBuilder.class))));

    @Test
    void controllersDoNoIo() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.io..", "java.nio.channels..", "java.nio.file..", "java.net..", "io.netty..")
                        .and(describe("are not exceptions", not(assignableTo(Exception.class)))))
                .check(CLASSES);
        NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS.check(CLASSES);
    }

    @Test
    void controllersStartNoThreads() {
        noClasses()
                .should()
                .dependOnClassesThat(belongToAnyOf(Thread.class, Timer.class)
                        .or(resideInAnyPackage("java.util.concurrent", "java.util.concurrent.locks")))
                .orShould()
                .callMethodWhere(
                        describe("runs in parallel", call -> call.getName().startsWith("parallel")))
                .check(CLASSES);
    }

    @Test
    void controllersReadNoClock() {
        noClasses()
                .should()
                .callMethodWhere(describe(
                        "reads a clock",
                        call -> Set.of("nanoTime", "currentTimeMillis", "now").contains(call.getName())))
                .check(CLASSES);
    }

    @Test
    void controllersUseNoUnseededRandomness() {
        noClasses()
                .should()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .orShould()
                .dependOnClassesThat(belongToAnyOf(IdentityHashMap.class, SecureRandom.class))
                .check(CLASSES);
    }

    @Test
    void controllersUseOnlyTheInterfacesOfTheLogAndTheDataPlane() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.bulkhead.replication..", "io.bulkhead.openflow..")
                        .and(describe(
                                "are implementations",
                                not(belongToAnyOf(
                                        DataPlane.class, LeaderLog.class, StoreContents.class, Write.class)))))
                .check(CLASSES);
    }
}
