package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.http.ProblemException;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorReply;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The element that a drain or a what-if names.
 *
 * @param domain the domain that has the element in its interior, or null
 * @param region the region whose inventory has the element, or null
 */
record Target(
        Element element, @Nullable String domain, @Nullable String region) {
    /** Reads the path's {@code kind} and {@code id}, and the query's {@code domain}. */
    static Target parse(ApiRequest request, InventoryIndex inventory) {
        Element element = Element.newBuilder()
                .setKind(EnumNames.parseName(Element.Kind.class, "kind", request.getPathId("kind")))
                .setId(request.getPathId("id"))
                .build();
        String domain = request.findParameter("domain");
        String region = element.getKind() == Element.Kind.DOMAIN ? inventory.findRegionId(element.getId()) : null;
        if (domain != null
                && (domain.equals(region)
                        || (element.getKind() == Element.Kind.LINK
                                && inventory.listRegionIds().contains(domain)))) {
            return new Target(element, null, domain);
        }
        if (domain != null && !inventory.listAllDomainIds().contains(domain)) {
            throw ProblemException.forField(404, "domain", domain, "is not a known domain");
        }
        return new Target(element, domain, domain == null ? region : null);
    }

    boolean isInInventory(InventoryIndex index) {
        ParentInventory inventory = index.getInventory();
        Stream<String> ids = switch (element.getKind()) {
            case DOMAIN -> inventory.getDomainsList().stream().map(DomainEntry::getId);
            case LINK -> inventory.getBoundaryLinksList().stream().map(BoundaryLink::getId);
            case SRLG -> inventory.getSharedSrlgsList().stream().map(SharedSrlg::getId);
            case SWITCH, UNRECOGNIZED -> Stream.of();
        };
        return ids.anyMatch(element.getId()::equals);
    }

    /** Any other ID may be an interior one whose domain was left out, and must not be sent to the parent. */
    void requireInInventory(InventoryIndex index) {
        if (!isInInventory(index)) {
            throw createNotFoundError();
        }
    }

    InteriorReply requireFound(InteriorReply reply) {
        if (reply.getCode() == InteriorReply.Code.NOT_FOUND) {
            throw createNotFoundError();
        }
        return reply;
    }

    ProblemException createNotFoundError() {
        String kind = EnumNames.formatName(element.getKind());
        String detail;
        if (domain != null) {
            detail = "is not an interior " + kind + " of domain " + domain;
        } else if (element.getKind() == Element.Kind.DOMAIN) {
            detail = "is not a known domain";
        } else {
            detail = "is not a " + kind + " between domains; for one inside a domain or a region, set domain";
        }
        return ProblemException.forField(404, "id", element.getId(), detail);
    }
}
