package io.bulkhead.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the documentation against the repository. */
class DocumentationTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern PINNED_METHOD =
            Pattern.compile("^ *@ExpectedToFail\\b.*?void (\\w+)\\(", Pattern.MULTILINE | Pattern.DOTALL);
    private static final Pattern NAMED_METHOD = Pattern.compile("`(\\w+(?:Test|IT)\\.\\w+)`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);
    private static final Pattern PAGE_PATH = Pattern.compile("\\b((?:docs|journal)/[\\w/-]+\\.md)");

    @Test
    void knownIssuesNameExactlyTheTestsThatAreExpectedToFail() throws IOException {
        List<String> pinnedTests = new ArrayList<>();
        for (Path file : listJavaFiles("src/test/java")) {
            String className = file.getFileName().toString().replace(".java", "");
            findAll(PINNED_METHOD, Files.readString(file)).forEach(method -> pinnedTests.add(className + "." + method));
        }

        List<String> namedTests = findAll(NAMED_METHOD, Files.readString(ROOT.resolve("docs/known-issues.md")));

        assertThat(pinnedTests.stream().filter(test -> !namedTests.contains(test)))
                .as("@ExpectedToFail tests without a row in docs/known-issues.md")
                .isEmpty();
        assertThat(namedTests.stream().filter(test -> !pinnedTests.contains(test)))
                .as("tests in docs/known-issues.md that do not exist or lack @ExpectedToFail")
                .isEmpty();
    }

    @Test
    void linksLeadToExistingFilesAndHeadings() throws IOException {
        List<Path> pages = new ArrayList<>(
                List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md"), ROOT.resolve("CONTRIBUTING.md")));
        pages.addAll(listFiles(ROOT.resolve("docs"), ".md"));
        pages.addAll(listFiles(ROOT.resolve("journal"), ".md"));

        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (String link : findAll(RELATIVE_LINK, readProse(page))) {
                if (!hasTarget(page, link)) {
                    brokenLinks.add(page + ": " + link);
                }
            }
        }

        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void commentsAndMessagesNameExistingPages() throws IOException {
        List<String> missingPages = new ArrayList<>();
        for (Path file : listJavaFiles("src")) {
            findAll(PAGE_PATH, Files.readString(file)).stream()
                    .filter(page -> !Files.exists(ROOT.resolve(page)))
                    .forEach(page -> missingPages.add(file + ": " + page));
        }

        assertThat(missingPages).isEmpty();
    }

    private static boolean hasTarget(Path page, String link) throws IOException {
        String[] pathAndAnchor = link.split("#", 2);
        Path target = pathAndAnchor[0].isEmpty() ? page : page.resolveSibling(pathAndAnchor[0]);
        return Files.exists(target)
                && (pathAndAnchor.length == 1
                        || findAll(HEADING, readProse(target)).stream()
                                .map(DocumentationTest::toAnchor)
                                .anyMatch(pathAndAnchor[1]::equals));
    }

    private static String toAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\w -]", "").replace(' ', '-');
    }

    /** Returns the page without its code blocks. */
    private static String readProse(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }

    /** Returns the first group of each match. */
    private static List<String> findAll(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }

    /** Lists the files under {@code sourceDirectory} of every module. */
    private static List<Path> listJavaFiles(String sourceDirectory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String module :
                findAll(Pattern.compile("<module>(.*)</module>"), Files.readString(ROOT.resolve("pom.xml")))) {
            files.addAll(listFiles(ROOT.resolve(module).resolve(sourceDirectory), ".java"));
        }
        assertThat(files).isNotEmpty();
        return files;
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
