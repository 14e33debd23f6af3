package com.sowatch.server.media;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Attr;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** An element of an MPD. Names are matched in any namespace, as players do. */
record MpdElement(Element element) {
  private static final List<String> FONT_NAMESPACES =
      List.of("urn:dvb:dash:dash-extensions:2014-1", "urn:dvb:dash-extensions:2014-1");

  static MpdElement parseDocument(byte[] bytes) throws IOException {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      // An entity could name any file.
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      return new MpdElement(parser.parse(new ByteArrayInputStream(bytes)).getDocumentElement());
    } catch (SAXParseException e) {
      throw new IOException("line " + e.getLineNumber() + ": " + e.getMessage(), e);
    } catch (SAXException | ParserConfigurationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  String getName() {
    return element.getLocalName();
  }

  String getText() {
    return element.getTextContent();
  }

  Optional<String> findAttribute(String name) {
    return Optional.of(element.getAttribute(name).strip()).filter(value -> !value.isEmpty());
  }

  /** Returns the font that a descriptor names, by ETSI TS 103 285 section 7.2.1. */
  Optional<String> findFontUrl() {
    return FONT_NAMESPACES.stream()
        .map(namespace -> element.getAttributeNS(namespace, "url"))
        .filter(url -> !url.isBlank())
        .findFirst();
  }

  /** Returns the reference whose content replaces this element. */
  Optional<String> findLink() {
    return Optional.of(element.getAttributeNS("http://www.w3.org/1999/xlink", "href").strip())
        .filter(link -> !link.isEmpty());
  }

  void prefixFontUrl(String prefix) {
    for (String namespace : FONT_NAMESPACES) {
      Attr url = element.getAttributeNodeNS(namespace, "url");
      if (url != null && !PackageDirectory.isRemote(url.getValue())) {
        url.setValue(prefix + url.getValue().strip());
      }
    }
  }

  /** Adds a first child with the name and attributes of {@code original}, and with {@code text}. */
  void prependCopy(MpdElement original, String text) {
    Node copy = original.element.cloneNode(false);
    copy.setTextContent(text);
    element.insertBefore(copy, element.getFirstChild());
  }

  byte[] serializeDocument() throws IOException {
    var output = new ByteArrayOutputStream();
    try {
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(element.getOwnerDocument()), new StreamResult(output));
    } catch (TransformerException e) {
      throw new IOException(e.getMessage(), e);
    }
    return output.toByteArray();
  }

  void removeFromDocument() {
    element.getParentNode().removeChild(element);
  }

  List<MpdElement> listChildren(String name) {
    return listChildren().stream().filter(child -> child.getName().equals(name)).toList();
  }

  List<MpdElement> listChildren() {
    return Stream.iterate(element.getFirstChild(), Objects::nonNull, Node::getNextSibling)
        .filter(node -> node instanceof Element)
        .map(node -> new MpdElement((Element) node))
        .toList();
  }

  List<MpdElement> listDescendants() {
    NodeList nodes = element.getElementsByTagName("*");
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> new MpdElement((Element) nodes.item(index)))
        .toList();
  }
}
