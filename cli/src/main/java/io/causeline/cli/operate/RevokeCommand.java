package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.Revocation;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    description = "Make the monitors refuse a person's, a tool's or an agent's certificates.")
public final class RevokeCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;

  @Parameters(
      paramLabel = "PATH",
      description =
          "A certificate, or a folder with some. All of a person's are in authority/issued/NAME.")
  Path path;

  @Override
  public Integer call() throws IOException {
    List<Revocation> certificates = new ArrayList<>();
    for (Path file : files()) {
      certificates.add(read(file));
    }
    if (certificates.isEmpty()) {
      throw Refusal.badInput(path + " holds no certificate");
    }
    cluster.client().revoke(certificates);
    certificates.forEach(it -> Out.line(Text.safe("Revoked " + it.serial() + " of " + it.name())));
    keep(certificates);
    return Exit.OK;
  }

  private void keep(List<Revocation> certificates) throws IOException {
    Path folder = cluster.ownCredentials();
    try {
      if (folder != null) {
        KeptRevocations.add(folder, certificates);
      }
    } catch (IOException e) {
      System.err.println(
          Text.safe("warning: cannot note that in " + folder + ", so repeat it after a restore"));
    }
  }

  private List<Path> files() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.list(path)) {
      return all.filter(RevokeCommand::holdsCertificate).sorted().toList();
    }
  }

  /** A folder of credentials also has a key, and the authority's own certificate. */
  private static boolean holdsCertificate(Path file) {
    try {
      return Files.isRegularFile(file)
          && Files.size(file) > 0
          && ((X509Certificate) Credentials.certificates(file)[0]).getBasicConstraints() < 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException noCertificate) {
      return false;
    }
  }

  private static Revocation read(Path file) throws IOException {
    X509Certificate certificate;
    try {
      certificate = (X509Certificate) Credentials.certificates(file)[0];
    } catch (GeneralSecurityException e) {
      throw Refusal.badInput(file + " is no certificate");
    }
    if (Credentials.accessOf(certificate) == Access.MONITOR) {
      throw Refusal.badInput(
          "only a new authority shuts out a monitor's certificate, as " + file + " is");
    }
    return new Revocation(
        Credentials.serialOf(certificate),
        Credentials.nameOf(certificate),
        certificate.getNotAfter().toInstant());
  }
}
