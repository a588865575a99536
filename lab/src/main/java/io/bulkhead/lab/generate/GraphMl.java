package io.bulkhead.lab.generate;

import io.bulkhead.model.io.InputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * The nodes and edges of a GraphML file, with their attributes by lower-case name.
 *
 * @param nodes by ID, in file order
 */
record GraphMl(Map<String, Map<String, String>> nodes, List<Edge> edges) {
    record Edge(String source, String target, Map<String, String> attributes) {}

    /** Throws an {@link IllegalArgumentException} if the content is invalid. */
    static GraphMl read(Path file) throws IOException {
        Element root = parseXml(file);
        if (!"graphml".equals(root.getLocalName())) {
            throw new IllegalArgumentException("the root element is <" + root.getTagName() + ">; expected <graphml>");
        }
        Map<String, String> namesByKey = new HashMap<>();
        for (Element key : findElements(root, "key")) {
            namesByKey.put(
                    key.getAttribute("id"), key.getAttribute(key.hasAttribute("attr.name") ? "attr.name" : "id"));
        }
        Map<String, Map<String, String>> nodes = new LinkedHashMap<>();
        for (Element node : findElements(root, "node")) {
            if (nodes.put(node.getAttribute("id"), readAttributes(node, namesByKey)) != null) {
                throw new IllegalArgumentException("node id=\"" + node.getAttribute("id") + "\" occurs twice");
            }
        }
        List<Edge> edges = findElements(root, "edge").stream()
                .map(edge -> new Edge(
                        getNodeId(edge, "source", nodes),
                        getNodeId(edge, "target", nodes),
                        readAttributes(edge, namesByKey)))
                .toList();
        return new GraphMl(nodes, edges);
    }

    private static Element parseXml(Path file) throws IOException {
        try (InputStream input = InputFiles.open(file)) {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            // GraphML needs no DTD, and one could name other files or expand without bound.
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            return builder.parse(input).getDocumentElement();
        } catch (SAXException | ParserConfigurationException e) {
            throw new IllegalArgumentException(
                    "invalid XML; expected GraphML, so convert another format such as GML first: " + e.getMessage(), e);
        }
    }

    private static String getNodeId(Element edge, String end, Map<String, ?> nodes) {
        String id = edge.getAttribute(end);
        if (!nodes.containsKey(id)) {
            throw new IllegalArgumentException("edge " + end + "=\"" + id + "\"; expected the ID of a node");
        }
        return id;
    }

    private static Map<String, String> readAttributes(Element owner, Map<String, String> namesByKey) {
        Map<String, String> attributes = new HashMap<>();
        for (Element data : findElements(owner, "data")) {
            String name = namesByKey.getOrDefault(data.getAttribute("key"), data.getAttribute("key"));
            if (!data.getTextContent().isBlank()) {
                attributes.put(
                        name.toLowerCase(Locale.ROOT), data.getTextContent().strip());
            }
        }
        return attributes;
    }

    private static List<Element> findElements(Element parent, String name) {
        NodeList elements = parent.getElementsByTagNameNS("*", name);
        return IntStream.range(0, elements.getLength())
                .mapToObj(index -> (Element) elements.item(index))
                .toList();
    }
}
