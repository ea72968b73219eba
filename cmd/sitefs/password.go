package main

import (
	"bufio"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"sitefs/internal/server/smb/auth"
)

func newHashPasswordCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "hash-password",
		Short:   "Print the nt_hash of a local user's password",
		Long:    "Print the nt_hash of a password that is typed at the terminal or is the first line of standard input.",
		Example: "  sitefs hash-password",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			hash, err := readPasswordHash(command)
			if err != nil {
				return err
			}
			return printResult(command, map[string]string{"nt_hash": hash}, func(output *textOutput) { output.printLine("%s", hash) })
		},
	}
}

func readPasswordHash(command *cobra.Command) (string, error) {
	password, err := readPassword(command)
	if err == nil && password == "" {
		err = fmt.Errorf("%w: the password is empty", errUsage)
	}
	return fmt.Sprintf("%x", auth.HashPassword(password)), err
}

func readPassword(command *cobra.Command) (string, error) {
	if descriptor := int(os.Stdin.Fd()); term.IsTerminal(descriptor) {
		command.PrintErr("Password: ")
		defer command.PrintErrln()
		password, err := term.ReadPassword(descriptor)
		return string(password), err
	}
	scanner := bufio.NewScanner(command.InOrStdin())
	scanner.Scan()
	return scanner.Text(), scanner.Err()
}
