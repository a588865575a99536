package io.bulkhead.controller;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.GeneralCodingRules.NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS;
import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLiteOrBuilder;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowLog;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.PathEditor;
import io.bulkhead.controller.parent.state.RequestEditor;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Survey;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.replication.Write;
import java.security.SecureRandom;
import java.util.IdentityHashMap;
import java.util.List;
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
            .importPackages("io.bulkhead.controller", "io.bulkhead.allocation", "io.bulkhead.routing")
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
                                        DataPlane.class,
                                        RuleId.class,
                                        SwitchCapacity.class,
                                        LeaderLog.class,
                                        StoreContents.class,
                                        Survey.class,
                                        TokenBucket.class,
                                        TokenBucket[].class,
                                        Write.class)))))
                .check(CLASSES);
    }

    @Test
    void onlyTheUpdateEngineChangesPathState() {
        noClasses()
                .that()
                .resideOutsideOfPackages("..parent.state", "..parent.update")
                .should()
                .dependOnClassesThat(belongToAnyOf(PathEditor.class, RequestEditor.class, FlowLog.class))
                .check(CLASSES);
        fields().that()
                .areDeclaredInClassesThat(
                        belongToAnyOf(Flow.class, Path.class, Route.class, FlowTable.class, RouteTable.class))
                .and()
                .arePublic()
                .should()
                .beFinal()
                .check(CLASSES);
    }

    @Test
    void parentPackagesUseOnlyThoseBelowThem() {
        List<String> layers = List.of(
                "..parent.state",
                "..parent.child",
                "..parent.allocation",
                "..parent.recovery",
                "..parent.update",
                "..parent.detection",
                "..controller.region");
        for (int index = 0; index < layers.size() - 1; index++) {
            noClasses()
                    .that()
                    .resideInAPackage(layers.get(index))
                    .should()
                    .dependOnClassesThat(resideInAnyPackage(
                                    layers.subList(index + 1, layers.size()).toArray(String[]::new))
                            .or(resideInAnyPackage("..parent.operations", "..parent.api", "..controller.parent")))
                    .check(CLASSES);
        }
    }
}
