package io.causeline.cli.terminal;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a size such as 512m or 4g, as bytes. */
public final class Size implements ITypeConverter<Long> {
  private static final Pattern FORM = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?) ?([mgt])(i?b)?");

  @Override
  public Long convert(String text) {
    Matcher size = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 4g");
    }
    long unit = 1L << (20 + 10 * "mgt".indexOf(size.group(2)));
    return (long) (Double.parseDouble(size.group(1)) * unit);
  }
}
