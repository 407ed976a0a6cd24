package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/shlex"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// outputTimeout bounds the wait for a child of the credential_process that keeps its standard output open.
const outputTimeout = 100 * time.Millisecond

// findCredentialProcess returns the command that supplies the keys of profile, or the empty string if they have another source.
// The library would run it without AWS's quoting and without a timeout. It still reports the errors of the files.
func findCredentialProcess(profile string) string {
	profile = cmp.Or(profile, os.Getenv("AWS_PROFILE"), "default")
	home, _ := os.UserHomeDir() // The variables can name both files.
	settings := map[string]string{}
	for _, source := range []struct{ path, sectionPrefix string }{
		{cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")), "profile "},
		{cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")), ""},
	} {
		file, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}, source.path)
		if err == nil {
			maps.Copy(settings, file.Section(profile).KeysHash())
			maps.Copy(settings, file.Section(source.sectionPrefix+profile).KeysHash())
		}
	}
	if settings["aws_access_key_id"] != "" || settings["sso_role_name"] != "" {
		return ""
	}
	return settings["credential_process"]
}

func runCredentialProcess(ctx context.Context, commandLine string) (credentials.Value, error) {
	arguments, err := shlex.Split(commandLine)
	if err != nil || len(arguments) == 0 {
		return credentials.Value{}, errors.New("credential_process is invalid, expected a program and its arguments, with matching quotes")
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.WaitDelay = outputTimeout
	output, err := command.Output()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return credentials.Value{}, fmt.Errorf("run credential_process %q: %w", arguments[0], cmp.Or(context.Cause(ctx), err))
	}
	var result struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if err := json.Unmarshal(output, &result); err != nil {
		return credentials.Value{}, fmt.Errorf("parse the output of credential_process %q: %w", arguments[0], err)
	}
	if result.AccessKeyID == "" || result.SecretAccessKey == "" {
		return credentials.Value{}, fmt.Errorf("the output of credential_process %q lacks AccessKeyId or SecretAccessKey", arguments[0])
	}
	return credentials.Value{AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretAccessKey, SessionToken: result.SessionToken,
		Expiration: result.Expiration, SignerType: credentials.SignatureV4}, nil
}
