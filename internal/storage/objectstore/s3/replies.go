package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentBytes is above a listing of 1,000 escaped keys of 1 KiB.
const maxDocumentBytes = 16 << 20

// replyValidator fails a request whose reply has a successful status, but is not the result of that request.
// S3 can send an error document with the status 200, and a proxy can send its own page. The library would take
// either for a stored object, an empty listing or the content of an object. The failure is transient.
type replyValidator struct{ transport http.RoundTripper }

func (v replyValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.transport.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	if err := validateReply(request, response); err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("invalid reply with status %d: %w", response.StatusCode, err)
	}
	return response, nil
}

// validateReply accepts any reply to the library's own requests, such as those for credentials.
func validateReply(request *http.Request, response *http.Response) error {
	switch parameters := request.URL.Query(); {
	case request.Header.Get("Range") != "":
		return validateRange(request.Header.Get("Range"), response)
	case parameters.Has("list-type"):
		return validatePage(response, parameters.Get("continuation-token"))
	case parameters.Has("delete"):
		_, err := readDocument(response, "DeleteResult")
		return err
	case request.Method == http.MethodPut && request.Header.Get("Content-Md5") != "":
		body, err := bufferBody(response)
		if entityTag := response.Header.Get("ETag"); err == nil && (entityTag == "" || findRootElement(body) == "Error") {
			return fmt.Errorf("ETag=%q and body=%.200q do not confirm the object", entityTag, body)
		}
		return err
	default:
		return nil
	}
}

func validateRange(requestedRange string, response *http.Response) error {
	actual := response.Header.Get("Content-Range")
	offset, _, _ := strings.Cut(strings.TrimPrefix(requestedRange, "bytes="), "-")
	// HTTP permits a plain reply if the range is the whole object.
	isWholeObject := actual == "" && requestedRange == fmt.Sprintf("bytes=0-%d", response.ContentLength-1)
	if !isWholeObject && !strings.HasPrefix(actual, "bytes "+offset+"-") {
		return fmt.Errorf("the server ignored the byte range: Range=%q Content-Range=%q", requestedRange, actual)
	}
	return nil
}

// validatePage refuses a page of a listing that would end it early, or that does not lead to another page.
func validatePage(response *http.Response, requestedToken string) error {
	body, err := readDocument(response, "ListBucketResult")
	if err != nil {
		return err
	}
	var page struct {
		IsTruncated           *bool
		NextContinuationToken string
		CommonPrefixes        []struct{ Prefix string }
	}
	if err := xml.Unmarshal(body, &page); err != nil {
		return err
	}
	switch isTruncated := page.IsTruncated != nil && *page.IsTruncated; {
	case isTruncated && (page.NextContinuationToken == "" || page.NextContinuationToken == requestedToken):
		return fmt.Errorf("the listing does not advance: NextContinuationToken=%q for continuation-token=%q", page.NextContinuationToken, requestedToken)
	case page.IsTruncated == nil && page.NextContinuationToken != "":
		return fmt.Errorf("the listing has NextContinuationToken=%q, but no IsTruncated", page.NextContinuationToken)
	case len(page.CommonPrefixes) > 0:
		return fmt.Errorf("the listing omits the keys below %q, although it has no delimiter", page.CommonPrefixes[0].Prefix)
	default:
		return nil
	}
}

func readDocument(response *http.Response, expectedElement string) ([]byte, error) {
	body, err := bufferBody(response)
	if err == nil && findRootElement(body) != expectedElement {
		return nil, fmt.Errorf("body=%.200q, expected the document %s", body, expectedElement)
	}
	return body, err
}

// bufferBody returns the body of response, which can then be read again.
func bufferBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// findRootElement returns the empty string if document is not XML.
func findRootElement(document []byte) string {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	for {
		token, err := decoder.RawToken()
		if err != nil {
			return ""
		}
		if element, isElement := token.(xml.StartElement); isElement {
			return element.Name.Local
		}
	}
}
