package io.causeline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.api.server.ApiServer;
import io.causeline.api.server.LinkTemplate;
import io.causeline.ledger.ReportSearch;
import io.causeline.report.Report;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinksTest {
  @Test
  void aTemplateGivesOneLinkForEachTraceOrEachNodeOfTheVerdict() {
    Report report = Samples.report(7, "paid", "D-1");

    assertThat(urls("https://t.example/trace/%7Btrace%7D?span={span}", report))
        .containsExactly(
            "https://t.example/trace/" + Samples.traceId(7) + "?span=b7ad6b7169203331");
    assertThat(
            new LinkTemplate("logs", "https://l.example/?q={pod=\"{node}\"} {key}").linksOf(report))
        .extracting(ReportContext.Link::of, ReportContext.Link::url)
        .containsExactly(
            tuple("trigger", "https://l.example/?q={pod=\"node-b\"}%207"),
            tuple("match", "https://l.example/?q={pod=\"node-a\"}%207"));
    assertThat(urls("https://l.example/?from={from}&to={toMs}", report))
        .containsExactly("https://l.example/?from=2027-01-04T09%3A59%3A30Z&to=1799056837000");
    assertThat(urls("https://l.example/{service}", report)).isEmpty();
  }

  @Test
  void aValueStaysInItsPartOfTheUrl() {
    assertThat(urls("https://l.example/{key}", Samples.withKey(1, "a/../b?c=d&e#{id} $1+é*")))
        .containsExactly("https://l.example/a%2F..%2Fb%3Fc%3Dd%26e%23%7Bid%7D%20%241%2B%C3%A9%2A");
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", ".", "x\" or \"", "x'", "x`", "x\\", "x\ny"})
  void aValueThatCouldLeaveItsQuotesOrItsFolderGivesNoLink(String key) {
    assertThat(urls("https://l.example/{key}", Samples.withKey(1, key))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "logs, javascript:alert(1), http or https",
    "logs, https://{node}/logs, placeholder in its host",
    "logs, https://l.example{key}, placeholder in its host",
    "logs, https://me:secret@l.example/, no password",
    "logs, https://l.example/{traceId}, {traceId} is no placeholder",
    "my logs, https://l.example/, name"
  })
  void aBadTemplateIsRefusedWithItsCause(String name, String url, String cause) {
    assertThatThrownBy(() -> LinkTemplate.check(name, url)).hasMessageContaining(cause);
  }

  @Test
  void anAlertLeadsPastAMutedFloodToItsReportAndThatToItsGroupAndLinks(@TempDir Path dir)
      throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      var client = new ApiClient(List.of("127.0.0.1:" + server.port()), null);
      Report known = Samples.report(1, "paid", "D-1");
      monitor.store(List.of(withoutMatch(known)));
      client.muteGroup(client.groups().get(0).id(), 0, "");
      monitor.store(List.of(Samples.report(2, "paid", "D"), Samples.report(5, "paid", "D")));
      monitor.store(List.of(Samples.doubtful(8, "D"), Samples.report(9, "other", "D")));
      monitor.store(Samples.reports(10, 50, "paid").stream().map(LinksTest::withoutMatch).toList());
      client.setLink("page", " https://causeline.example/#/reports?rule=x ");
      client.setLink("logs", "https://l.example/{id}");

      assertThat(get(server, "/api/v1/alerted?rule=paid")).contains(Samples.id(5));
      assertThat(get(server, "/api/v1/alerted?rule=paid&assumed=true")).contains(Samples.id(8));
      assertThat(get(server, "/metrics"))
          .contains("causeline_page{url=\"https://causeline.example/\"} 1");
      ReportContext context = client.contextOf(Samples.id(5));
      assertThat(context.page()).isEqualTo("https://causeline.example/#/reports/" + Samples.id(5));
      assertThat(context.links())
          .extracting(ReportContext.Link::url)
          .containsExactly("https://l.example/" + Samples.id(5));
      assertThat(requireNonNull(context.group()).count()).isEqualTo(3);
      assertThat(requireNonNull(context.group()).everyMs()).isEqualTo(3_000);
      var latest =
          new ReportSearch(null, null, null, context.group().id(), context.group().last(), null);
      assertThat(client.groupsOf(latest)).singleElement().matches(it -> it.everyMs() == null);

      assertThatThrownBy(() -> client.setLink("page", "https://c.example/<b>"))
          .hasMessageContaining("the page's address");
      client.removeLink("page");
      assertThat(client.links()).isEqualTo(Map.of("logs", "https://l.example/{id}"));
      assertThat(client.contextOf(Samples.id(5)).page()).startsWith("http://127.0.0.1:");
      assertThatThrownBy(() -> client.removeLink("page")).hasMessageContaining("no link has");
    }
  }

  private static Report withoutMatch(Report report) {
    return report.withChain(true, List.of(), report.events(), report.links());
  }

  private static String get(ApiServer server, String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path));
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private static List<String> urls(String template, Report report) {
    LinkTemplate.check("logs", template);
    return new LinkTemplate("logs", template)
        .linksOf(report).stream().map(ReportContext.Link::url).toList();
  }
}
