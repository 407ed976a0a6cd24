package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// These tests cover server faults. The conformance suite is in package backends.

// openMockStore returns a store whose requests go to handle, with their 1-based number.
func openMockStore(t *testing.T, timeout string, handle func(http.ResponseWriter, *http.Request, int32)) *Store {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("ETag", `"1"`)
		handle(response, request, requestCount.Add(1))
	}))
	t.Cleanup(server.Close)
	store, err := Open(&url.URL{Host: "bucket", RawQuery: "credentials=anonymous&timeout=" + timeout + "&endpoint=" + server.URL})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestPutResendsWholeBodyAfterServerError(t *testing.T) {
	bodies := make(chan string, maxAttempts)
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body) + " " + request.Header.Get("Content-Md5")
		if number == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	if err := store.Put(t.Context(), "a/b", []byte("data")); err != nil || len(bodies) != 2 {
		t.Fatalf("Put returned %v after %d requests, expected nil after 2", err, len(bodies))
	}
	for range 2 {
		if actual, expected := <-bodies, "data jXd/OF09/siBXSD3SWAm3A=="; actual != expected {
			t.Errorf("the body and its digest are %q, expected %q", actual, expected)
		}
	}
}

func TestPutFailsAfterMaxAttempts(t *testing.T) {
	var actual atomic.Int32
	store := openMockStore(t, "10s", func(response http.ResponseWriter, _ *http.Request, number int32) {
		actual.Store(number)
		response.WriteHeader(http.StatusInternalServerError)
	})
	if err := store.Put(t.Context(), "a/b", nil); err == nil || actual.Load() != maxAttempts {
		t.Fatalf("Put returned %v after %d requests, expected an error after %d", err, actual.Load(), maxAttempts)
	}
}

func TestEveryOperationSucceedsAfterRepeatedThrottling(t *testing.T) {
	const attemptCount = 7
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
		switch {
		case number%attemptCount != 0:
			response.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(response, "<Error><Code>SlowDown</Code></Error>")
		case request.URL.Query().Has("list-type"):
			fmt.Fprint(response, "<ListBucketResult><Contents><Key>a/b</Key></Contents></ListBucketResult>")
		case request.Method == http.MethodPost:
			fmt.Fprint(response, "<DeleteResult><Deleted><Key>a/b</Key></Deleted></DeleteResult>")
		case request.Method == http.MethodGet:
			http.ServeContent(response, request, "", time.Now(), strings.NewReader("data"))
		}
	})
	if err := store.Put(t.Context(), "a/b", []byte("data")); err != nil {
		t.Errorf("Put returned %v", err)
	}
	var names []string
	for info, err := range store.List(t.Context(), "") {
		if err != nil {
			t.Fatalf("List returned %v", err)
		}
		names = append(names, info.Name)
	}
	if err := store.Delete(t.Context(), names); err != nil || len(names) != 1 {
		t.Errorf("Delete(%q) returned %v, expected one name and nil", names, err)
	}
	if actual, err := store.ReadAt(t.Context(), "a/b", 0, 4); err != nil || string(actual) != "data" {
		t.Errorf("ReadAt returned %q and %v, expected \"data\"", actual, err)
	}
}

func TestReadAtRetriesInterruptedBody(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
		if number == 1 {
			response.Header().Set("Content-Length", "4")
			fmt.Fprint(response, "da")
			return
		}
		http.ServeContent(response, request, "", time.Now(), strings.NewReader("data and more"))
	})
	if actual, err := store.ReadAt(t.Context(), "a/b", 0, 4); err != nil || string(actual) != "data" {
		t.Fatalf("ReadAt returned %q and %v, expected \"data\"", actual, err)
	}
}

func TestReadAtHedgesStalledRequestBeforeItsTimeout(t *testing.T) {
	const timeout = 10 * time.Second
	for name, sendsHeaders := range map[string]bool{"headers": false, "body": true} {
		t.Run(name, func(t *testing.T) {
			store := openMockStore(t, timeout.String(), func(response http.ResponseWriter, request *http.Request, number int32) {
				if number > 1 {
					http.ServeContent(response, request, "", time.Now(), strings.NewReader("data and more"))
					return
				}
				if response.Header().Set("Content-Length", "4"); sendsHeaders {
					_ = http.NewResponseController(response).Flush()
				}
				<-request.Context().Done()
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if actual, err := store.ReadAt(ctx, "a/b", 0, 4); err != nil || string(actual) != "data" {
				t.Fatalf("ReadAt returned %q and %v, expected \"data\"", actual, err)
			}
		})
	}
}

func TestReadAtRejectsIgnoredRange(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, _ *http.Request, _ int32) { fmt.Fprint(response, "whole object") })
	if actual, err := store.ReadAt(t.Context(), "a/b", 6, 6); err == nil {
		t.Fatalf("ReadAt returned %q, expected an error", actual)
	}
}

func TestMissingBucketIsNotMissingObject(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, _ *http.Request, _ int32) {
		response.WriteHeader(http.StatusNotFound)
		fmt.Fprint(response, "<Error><Code>NoSuchBucket</Code></Error>")
	})
	if _, err := store.ReadAt(t.Context(), "a/b", 0, 1); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("ReadAt returned %v, expected an error other than ErrNotFound", err)
	}
}

func TestDeleteReportsFailureOfOneKey(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, _ *http.Request, _ int32) {
		fmt.Fprint(response, "<DeleteResult><Deleted><Key>a/b</Key></Deleted><Error><Key>a/c</Key><Code>AccessDenied</Code></Error></DeleteResult>")
	})
	if err := store.Delete(t.Context(), []string{"a/b", "a/c"}); err == nil || !strings.Contains(err.Error(), "a/c") {
		t.Fatalf("Delete returned %v, expected an error that names a/c", err)
	}
}

func TestStalledBodyTimesOut(t *testing.T) {
	store := openMockStore(t, "50ms", func(response http.ResponseWriter, request *http.Request, _ int32) {
		response.Header().Set("Content-Length", "4")
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	})
	var listErr error
	for _, listErr = range store.List(t.Context(), "") {
	}
	_, readErr := store.ReadAt(t.Context(), "a/b", 0, 4)
	if !errors.Is(listErr, context.DeadlineExceeded) || !errors.Is(readErr, context.DeadlineExceeded) {
		t.Fatalf("List returned %v and ReadAt returned %v, expected context.DeadlineExceeded", listErr, readErr)
	}
}

// A load balancer without a route to the server answers in this way.
func TestStatus404WithoutAnErrorDocumentIsNotMissingObject(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, _ int32) { http.NotFound(response, request) })
	if _, err := store.ReadAt(t.Context(), "a/b", 0, 1); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("ReadAt returned %v, expected an error other than ErrNotFound", err)
	}
}

func TestRegionFollowsAnAmazonEndpoint(t *testing.T) {
	t.Setenv("AWS_DEFAULT_REGION", "")
	for _, test := range []struct{ host, parameter, variable, expected string }{
		{"s3.eu-west-1.amazonaws.com", "", "", "eu-west-1"},
		{"s3.eu-west-1.amazonaws.com", "", "us-west-2", "eu-west-1"},
		{"bucket.vpce-1a2b-3c4d.s3.eu-central-1.vpce.amazonaws.com", "", "", "eu-central-1"},
		{"s3.amazonaws.com", "", "", ""},
		{"s3.amazonaws.com", "", "us-west-2", "us-west-2"},
		{"127.0.0.1:8333", "", "", defaultRegion},
		{"127.0.0.1:8333", "site-a", "us-west-2", "site-a"},
	} {
		t.Setenv("AWS_REGION", test.variable)
		if actual := chooseRegion(test.parameter, url.URL{Scheme: "https", Host: test.host}); actual != test.expected {
			t.Errorf("the region for %+v is %q", test, actual)
		}
	}
}

func writeError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func TestDeleteChecksAKeyWithoutAResult(t *testing.T) {
	for _, result := range []string{"", "<Error><Key>a</Key><Code>InvalidArgument</Code></Error>", "<Deleted><Key>other</Key></Deleted>"} {
		for _, remains := range []bool{false, true} {
			t.Run(fmt.Sprint(result, remains), func(t *testing.T) {
				store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, _ int32) {
					switch {
					case request.Method == http.MethodPost:
						fmt.Fprintf(response, "<DeleteResult>%s</DeleteResult>", result)
					case remains:
						http.ServeContent(response, request, "", time.Now(), strings.NewReader("data"))
					default:
						writeError(response, http.StatusNotFound, "NoSuchKey")
					}
				})
				if err := store.Delete(t.Context(), []string{"a"}); (err != nil) != remains {
					t.Fatalf("Delete returned %v, expected an error only if the object remains", err)
				}
			})
		}
	}
}

func TestCheckConditionalPut(t *testing.T) {
	for name, test := range map[string]struct {
		statuses []int
		expected error
	}{
		"enforced":             {[]int{http.StatusOK, http.StatusPreconditionFailed}, nil},
		"enforced after a 409": {[]int{http.StatusOK, http.StatusConflict, http.StatusPreconditionFailed}, nil},
		"ignored":              {[]int{http.StatusOK}, objectstore.ErrNoConditionalPut},
		"refused":              {[]int{http.StatusNotImplemented}, objectstore.ErrNoConditionalPut},
	} {
		t.Run(name, func(t *testing.T) {
			store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
				switch status := test.statuses[min(int(number), len(test.statuses))-1]; {
				case request.Method == http.MethodPost:
					fmt.Fprint(response, "<DeleteResult><Deleted><Key>probe</Key></Deleted></DeleteResult>")
				case request.Header.Get("If-None-Match") != "*":
					t.Errorf("If-None-Match=%q, expected \"*\"", request.Header.Get("If-None-Match"))
				case status == http.StatusConflict:
					writeError(response, status, "ConditionalRequestConflict")
				default:
					response.WriteHeader(status)
				}
			})
			if actual := objectstore.CheckConditionalPut(t.Context(), store, "probe"); !errors.Is(actual, test.expected) {
				t.Fatalf("CheckConditionalPut returned %v, expected %v", actual, test.expected)
			}
		})
	}
}

func TestCheckConditionalPutAfterADenial(t *testing.T) {
	for name, test := range map[string]struct {
		isDenied        func(isConditional bool, number int32) bool
		isStoreUnusable bool
	}{
		"removed header":        {func(isConditional bool, _ int32) bool { return isConditional }, true},
		"wrong credentials":     {func(bool, int32) bool { return true }, false},
		"corrected credentials": {func(_ bool, number int32) bool { return number == 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
				switch isConditional := request.Header.Get("If-None-Match") != ""; {
				case request.Method == http.MethodPost || test.isDenied(isConditional, number):
					writeError(response, http.StatusForbidden, "SignatureDoesNotMatch")
				case isConditional:
					response.WriteHeader(http.StatusPreconditionFailed)
				}
			})
			err := objectstore.CheckConditionalPut(t.Context(), store, "probe")
			if errors.Is(err, objectstore.ErrNoConditionalPut) != test.isStoreUnusable {
				t.Fatalf("CheckConditionalPut returned %v, expected isStoreUnusable=%t", err, test.isStoreUnusable)
			}
		})
	}
}
