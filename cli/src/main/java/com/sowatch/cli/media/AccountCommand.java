package com.sowatch.cli.media;

import com.sowatch.cli.ConfigOptions;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs {@link AccountService} from a configuration file. */
@Command(
    name = "account",
    description = "Issue credentials and title descriptors to viewers, without any login.")
public final class AccountCommand implements Callable<Integer> {
  @Mixin final ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws Exception {
    return config.runRole(AccountConfig.ROLE, AccountConfig.class, AccountService::start);
  }
}
