package com.sowatch.cli;

import static java.util.Objects.requireNonNull;

import com.sowatch.cli.demo.DemoCommand;
import com.sowatch.cli.lab.MissingLabCommand;
import com.sowatch.cli.map.MapCommand;
import com.sowatch.cli.media.AccountCommand;
import com.sowatch.cli.media.PublishCommand;
import com.sowatch.cli.media.ServerCommand;
import com.sowatch.cli.media.WatchCommand;
import com.sowatch.cli.media.WebGatewayCommand;
import com.sowatch.cli.tracker.BackupCommand;
import com.sowatch.cli.tracker.CatalogueCommand;
import com.sowatch.cli.tracker.ClusterCommand;
import com.sowatch.cli.tracker.ExplainCommand;
import com.sowatch.cli.tracker.KeysCommand;
import com.sowatch.cli.tracker.NodeCommand;
import com.sowatch.cli.tracker.PolicyCommand;
import com.sowatch.cli.tracker.ReportCommand;
import com.sowatch.cli.tracker.ShardCommand;
import com.sowatch.cli.tracker.StatusCommand;
import com.sowatch.cli.tracker.SubjectCommand;
import com.sowatch.cli.tracker.TitleCommand;
import com.sowatch.cli.tracker.TokenCommand;
import com.sowatch.cli.tracker.TrackerCommand;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.io.ProductVersion;
import com.sowatch.protocol.io.Urls;
import com.sowatch.replication.ReplicationException;
import com.sowatch.server.publishing.InvalidTitlesException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point of the sowatch command. A command reports bad input or a failed operation by
 * throwing {@link IOException} or {@link IllegalArgumentException}, which gives one line on
 * standard error and exit status 1. A usage error gives status 2.
 */
@Command(
    name = "sowatch",
    description = "Peer selection for on-demand video.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          TrackerCommand.class,
          KeysCommand.class,
          TokenCommand.class,
          StatusCommand.class,
          ExplainCommand.class,
          ReportCommand.class,
          NodeCommand.class,
          ShardCommand.class,
          BackupCommand.class,
          PolicyCommand.class,
          SubjectCommand.class,
          TitleCommand.class,
          CatalogueCommand.class,
          MapCommand.class,
          MissingLabCommand.chooseLabCommand(),
          PublishCommand.class,
          ServerCommand.class,
          AccountCommand.class,
          WebGatewayCommand.class,
          WatchCommand.class,
          DemoCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    String logLevel = System.getenv("SOWATCH_LOG_LEVEL");
    if (logLevel != null && !logLevel.isEmpty()) {
      if (!logLevel.matches("(?i)off|error|warn|info|debug|trace")) {
        System.err.println(
            "sowatch: SOWATCH_LOG_LEVEL is '"
                + logLevel
                + "'; expected error, warn, info or debug");
        System.exit(CommandLine.ExitCode.USAGE);
      }
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", logLevel);
    }
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /**
   * Returns the command with its error handling. If {@code arguments} name a subcommand, the others
   * are left out, because picocli's inspection of them all would dominate the startup.
   */
  public static CommandLine createCommandLine(String... arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> namedCommands =
        SUBCOMMANDS.stream()
            .filter(type -> requireNonNull(type.getAnnotation(Command.class)).name().equals(name))
            .toList();
    var commandLine = new CommandLine(new Main());
    (namedCommands.isEmpty() ? SUBCOMMANDS : namedCommands).forEach(commandLine::addSubcommand);
    // Defaults from the environment are converted even when only the help is printed.
    if (Collections.disjoint(List.of(arguments), List.of("--help", "-h"))) {
      commandLine.registerConverter(Path.class, Main::parsePath);
    }
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(URI.class, Main::parseUrl)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static URI parseUrl(String text) {
    if (!text.matches("https?://.+")) {
      throw new TypeConversionException("the URL must start with https:// or http://");
    }
    try {
      return ConfigLoader.parseUrl(text);
    } catch (IllegalArgumentException e) {
      // For any other exception, picocli quotes the text.
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** An empty value, as from an unset shell variable, would mean the working directory. */
  private static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new TypeConversionException("the path is empty");
    }
    return Path.of(text);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    if (String.valueOf(error.getMessage()).equals("Missing required subcommand")) {
      command.usage(command.getErr());
    } else {
      command
          .getErr()
          .printf(
              "sowatch: %s (see `%s --help`)%n",
              Urls.redactUrls(String.valueOf(error.getMessage())),
              command.getCommandSpec().qualifiedName());
      UnmatchedArgumentException.printSuggestions(error, command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult parseResult)
      throws Exception {
    String message =
        switch (error) {
          case UncheckedIOException e -> describeFailure(requireNonNull(e.getCause()));
          case IOException _, IllegalArgumentException _, ReplicationException _ ->
              describeFailure(error);
          default -> throw error; // A bug, so its stack trace is useful.
        };
    command.getErr().println("sowatch: " + message.replaceAll("[\\p{Cntrl}&&[^\\n]]", " "));
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable error) {
    return switch (error) {
      case InvalidTitlesException e ->
          Arrays.stream(e.getSuppressed())
              .map(Main::describeFailure)
              .collect(Collectors.joining("\n  ", e.getMessage() + "\n  ", ""));
      case NoSuchFileException e -> e.getFile() + ": no such file";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": already exists";
      case NotDirectoryException e -> e.getFile() + ": not a directory";
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  /** Supplies the output of {@code --version}. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"sowatch " + ProductVersion.CURRENT};
    }
  }
}
