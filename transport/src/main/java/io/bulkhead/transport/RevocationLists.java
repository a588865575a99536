package io.bulkhead.transport;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.stream.Collectors;

/** Orders the lists of one authority by their entries, since it never removes one, and their dates have only seconds. */
public final class RevocationLists {
    private RevocationLists() {}

    /** Returns whether {@code list} has all entries of {@code other}, and more. */
    public static boolean supersedes(X509CRL list, X509CRL other) {
        Set<BigInteger> serialNumbers = collectSerialNumbers(list);
        Set<BigInteger> otherSerialNumbers = collectSerialNumbers(other);
        return serialNumbers.size() > otherSerialNumbers.size() && serialNumbers.containsAll(otherSerialNumbers);
    }

    public static boolean isSignedBy(X509CRL list, X509Certificate authority) {
        try {
            list.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static Set<BigInteger> collectSerialNumbers(X509CRL list) {
        Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
        return entries == null
                ? Set.of()
                : entries.stream().map(X509CRLEntry::getSerialNumber).collect(Collectors.toSet());
    }
}
