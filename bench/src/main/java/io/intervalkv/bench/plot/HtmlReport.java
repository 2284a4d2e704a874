package io.intervalkv.bench.plot;

import java.time.Instant;

/** Formats one HTML page that has no script and loads no other resource. */
public final class HtmlReport {
  private HtmlReport() {}

  public static String formatPage(RunPlot plot) {
    return """
    <!DOCTYPE html>
    <html lang="en">
    <head>
    <meta charset="utf-8">
    <meta name="viewport" content="width=device-width, initial-scale=1">
    <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
    <title>%s</title>
    <style>
    body { max-width: 1100px; margin: 1em auto; padding: 0 1em; font-family: sans-serif; color: #222; }
    pre { padding: 1em; overflow-x: auto; background: #f4f4f4; }
    pre:empty { display: none; }
    .second:hover { opacity: 0.1; }
    </style>
    </head>
    <body>
    %s<p>Second 0 is %s. Point at a second to see its values.</p>
    <pre>%s</pre>
    </body>
    </html>
    """
        .formatted(
            Markup.escapeText(plot.title()),
            SvgPlot.formatPlot(plot, true),
            Instant.ofEpochMilli(plot.startUnixMillis()),
            Markup.escapeText(plot.summary()));
  }
}
