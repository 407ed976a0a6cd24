package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	defaultRegion   = "us-east-1"
	defaultTimeout  = 10 * time.Second
	// maxIdleConnections covers the parallel reads of a cold query.
	maxIdleConnections = 1024
)

var parameterNames = []string{"endpoint", "region", "credentials", "timeout"}

// Open returns the store at s3://BUCKET/PREFIX?PARAMETERS, which
// docs/object-store.md describes. It sends no request to the server, so that a
// node can start while the server is down.
func Open(storeURL *url.URL) (*Store, error) {
	if storeURL.User != nil {
		return nil, errors.New("the URL contains credentials: use AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if err := s3utils.CheckValidBucketName(storeURL.Host); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", storeURL.Host, err)
	}
	store := &Store{bucket: storeURL.Host, timeout: defaultTimeout, slowReads: make(chan struct{}, maxSlowReads)}
	if prefix := strings.Trim(storeURL.Path, "/"); prefix != "" {
		if err := objectstore.ValidateName(prefix); err != nil {
			return nil, err
		}
		store.prefix = prefix + "/"
	}
	parameters, err := url.ParseQuery(storeURL.RawQuery)
	if err != nil {
		return nil, err
	}
	for name := range parameters {
		if !slices.Contains(parameterNames, name) {
			return nil, fmt.Errorf("parameter %q is unknown, expected one of %q", name, parameterNames)
		}
	}
	if text := parameters.Get("timeout"); text != "" {
		if store.timeout, err = time.ParseDuration(text); err != nil || store.timeout <= 0 {
			return nil, fmt.Errorf("timeout=%q is invalid, expected a positive duration such as 10s", text)
		}
	}
	client, err := newClient(parameters, store.timeout)
	if err != nil {
		return nil, err
	}
	store.hedger = newHedger(store.timeout / hedgeTimeoutDivisor)
	store.retries = retry.NewBudget(task.System, retryBudget)
	store.client = minio.Core{Client: client}
	return store, nil
}

// GetConfiguredEndpoint returns the endpoint that the parameters of a URL or the environment select, or the empty string for Amazon S3.
func GetConfiguredEndpoint(parameters url.Values) string {
	return cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
}

func newClient(parameters url.Values, timeout time.Duration) (*minio.Client, error) {
	endpointText := cmp.Or(GetConfiguredEndpoint(parameters), defaultEndpoint)
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint is invalid, expected http://HOST[:PORT] or https://HOST[:PORT]")
	}
	keys, err := loadCredentials(parameters.Get("credentials"), timeout)
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = (&net.Dialer{Timeout: timeout}).DialContext
	transport.TLSHandshakeTimeout, transport.ResponseHeaderTimeout = timeout, timeout
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	region := chooseRegion(parameters.Get("region"), *endpoint)
	return minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: isSecure, Region: region, Transport: replyValidator{transport}, MaxRetries: 1})
}

// chooseRegion returns the empty string if the library is to ask Amazon S3 for the
// bucket's region. The region in an Amazon host name precedes the environment,
// because the library replaces such a host by that of the signing region.
func chooseRegion(parameter string, endpoint url.URL) string {
	region := cmp.Or(parameter, s3utils.GetRegionFromURL(endpoint), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	if s3utils.IsAmazonEndpoint(endpoint) {
		return region
	}
	return cmp.Or(region, defaultRegion)
}

// loadCredentials returns the credentials that source selects. Only the source
// "instance" contacts a metadata service.
func loadCredentials(source string, timeout time.Duration) (*credentials.Credentials, error) {
	if profile, isProfile := strings.CutPrefix(source, "profile:"); isProfile {
		keys := newProfileCredentials(profile, timeout)
		if err := checkKeys(keys); err != nil {
			return nil, fmt.Errorf("read profile %q of the AWS credentials file: %w", profile, err)
		}
		return keys, nil
	}
	switch source {
	case "instance":
		return credentials.NewIAM(""), nil
	case "anonymous":
		return credentials.NewStatic("", "", "", credentials.SignatureAnonymous), nil
	case "":
		var failure error
		for _, keys := range []*credentials.Credentials{credentials.NewEnvAWS(), newProfileCredentials("", timeout)} {
			if failure = checkKeys(keys); failure == nil {
				return keys, nil
			}
		}
		return nil, errors.Join(errors.New("no credentials found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"provide an AWS credentials file, or add credentials=instance or credentials=anonymous to the URL"), failure)
	default:
		return nil, fmt.Errorf("credentials=%q is invalid, expected instance, anonymous or profile:NAME", source)
	}
}

func checkKeys(keys *credentials.Credentials) error {
	value, err := keys.GetWithContext(nil)
	return cmp.Or(err, requireKeys(value))
}

// requireKeys refuses empty keys, with which the library would send unsigned requests.
func requireKeys(value credentials.Value) error {
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return errors.New("the profile has no keys, and role_arn is not supported: " +
			"expected aws_access_key_id and aws_secret_access_key, or credential_process")
	}
	return nil
}
