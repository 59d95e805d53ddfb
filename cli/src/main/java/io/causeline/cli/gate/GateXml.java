package io.causeline.cli.gate;

import io.causeline.api.Status;
import io.causeline.cli.gate.GateViolations.Culprit;
import io.causeline.cli.gate.GateViolations.Tally;
import io.causeline.cli.reports.ReportText;
import io.causeline.wire.gate.TestName;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The gate's result as JUnit's XML, which CI servers show beside the tests' own. */
final class GateXml {
  private static final String OWN_CLASS = "causeline";

  /** {@code outcome} is "failure", "skipped", or empty if it passed. */
  private record Case(String suite, String name, String outcome, String message, String text) {}

  private final List<Case> cases = new ArrayList<>();

  /** {@code failures} are all the reasons why the gate fails, but for violations. */
  GateXml(Status status, GateViolations violations, List<String> failures) {
    violations.broken.forEach((culprit, tally) -> add(culprit, tally, "failure"));
    violations.cutShort.forEach((culprit, tally) -> add(culprit, tally, "skipped"));
    for (Status.Rule rule : status.rules()) {
      if (!has(violations.broken, rule.name())
          && rule.counts().unchecked() + rule.counts().open() == 0) {
        boolean held = rule.counts().held() > 0 || status.neverRules().contains(rule.name());
        cases.add(
            new Case(OWN_CLASS, rule.name(), held ? "" : "skipped", "it judged no trigger", ""));
      }
    }
    failures.forEach(failure -> cases.add(new Case(OWN_CLASS, failure, "failure", failure, "")));
  }

  private static boolean has(Map<Culprit, Tally> tallies, String rule) {
    return tallies.keySet().stream().anyMatch(it -> it.rule().equals(rule));
  }

  private void add(Culprit culprit, Tally tally, String outcome) {
    String message =
        outcome.equals("failure")
            ? GateResult.broke(culprit, tally) + ": " + tally.example().summary()
            : GateResult.cutShort(culprit, tally);
    String text = ReportText.of(tally.example());
    if (culprit.tests().isEmpty()) {
      cases.add(new Case(OWN_CLASS, culprit.rule(), outcome, message, text));
    }
    for (TestName test : culprit.tests()) {
      String name = (test.test() + " [" + culprit.rule() + "]").strip();
      cases.add(new Case(test.suite(), name, outcome, message, text));
    }
  }

  void write(Path file) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(out);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", OWN_CLASS);
      xml.writeAttribute("tests", String.valueOf(cases.size()));
      xml.writeAttribute("failures", count("failure"));
      xml.writeAttribute("errors", "0");
      xml.writeAttribute("skipped", count("skipped"));
      for (Case one : cases) {
        write(one, xml);
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IOException(e);
    }
  }

  private String count(String outcome) {
    return String.valueOf(cases.stream().filter(it -> it.outcome.equals(outcome)).count());
  }

  private static void write(Case one, XMLStreamWriter xml) throws XMLStreamException {
    xml.writeCharacters("\n");
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", legal(one.suite));
    xml.writeAttribute("name", legal(one.name));
    if (!one.outcome.isEmpty()) {
      xml.writeStartElement(one.outcome);
      xml.writeAttribute("message", legal(one.message));
      xml.writeCharacters(legal(one.text));
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  /** XML has no way to write the other characters, which users' values may have. */
  private static String legal(String text) {
    return text.replaceAll("[^\\t\\n\\r\\x20-\\uD7FF\\uE000-\\uFFFD\\x{10000}-\\x{10FFFF}]", "?");
  }
}
